# A log that ranks above a committed entry need not hold it

Found by large guided hunts of the clean store. The store, a check and the manual all made this assumption.

## Cause
A proposer logs START e2#17 and is cut off: a *dead end*. The next quorum includes the old head, keeps its log to e1#24, and commits that with START e3#25.
The dead end ranks above e1#17 to #24, which are committed, and holds none of them. Only a log that reaches the *committing* START is sure to.

## How it showed
1. A copier had e1#24, knew that it was committed, and had yet to copy e3#25. It asked the dead end for more. A late answer with e2#17 broke `committed_entries_are_final`, which stops the process.
   With no late answer, it asked that source for as long as the source stayed a dead end.
2. A risky recovery went on from a dead end. The check `Lineages::has` took the lineage to have inherited a write that it had been allowed to lose, and reported a stale read. The store's answer was right.

## Can it lose a write?
No, by argument. A copier that does not know the entries to be committed does cut them. But it lacks the committing START, so it was no member of that chain.
Every member has that START on disk, ranks above the dead end, and never copies from it. Each later quorum has such a log.

## Fix
A copier drops a source whose uncommitted entries contradict its own committed ones. The assertion still fires if both sides call them committed.
The check follows each epoch's START back to the log before it, so it knows what a recovery kept. A write that is missing must still be a loss that an operator accepted.

Not built: a copier that commits nothing until it holds the committing START. No message says which that is, and it could apply nothing meanwhile.

## What stayed open, until [KS-11](KS-11-copier-of-dropped-writes-stays-out.md)
`Protocol::fits` also compares by rank. If an operator recovers from the dead end while such a copier is away, the copier follows with entries that the recovery dropped.
Its log never equals a chain's, so it cannot become a member or answer from them, but it stays out. By reading, it takes a snapshot once the others have trimmed their logs,
and a `recover` that names both it and the dead end cannot finish. That was taken for harmless, but [a backup could copy such a node](backup-copies-a-dropped-history.md).

## Tests
`chainkv/sim/tests/schedules/dead_ends.rs`, the three `*dead-end*` plans in `chainkv/sim/regressions`, and the zoo's `copier-follows-a-dead-end`.
