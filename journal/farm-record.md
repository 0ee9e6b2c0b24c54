# One writer at a time, and what a late report is worth

## The problem

Any number of coordinators share one database, and any may die at any moment. Each seed must get one
result, shares must be fair across all of them, and the same code must run on PostgreSQL and SQLite.

## Options

**Row locks, or one lock.** The usual queue takes rows with `SKIP LOCKED`. SQLite has no such thing,
and fair shares need a view of all users at once, so there would have been two schedulers and a set of
races in each. We did not build it. Every writer instead updates one row first, reads what is open,
decides in plain Rust, and writes back what changed. That is only affordable because one transaction
serves every waiting worker, and statements are pipelined. The lock has a second use: every turn writes,
so a repeated request that finds its work done still waits for the standby.

The price is a ceiling. Turns do not overlap, so more coordinators add no writing capacity, and a frozen
one stops all for 3 seconds. We expect this to be the first limit on the way to 10,000 workers.

**Failures apart from passes, or in order.** Sending failures at once, and passes when the lease closes,
leaves a seed half recorded when a worker dies. A lease is instead a series of numbered pieces, each the
next few seeds with their failures and statistics. Fencing is then one comparison.

**The blocking PostgreSQL client** cannot limit a wait, and a primary without its standby answers pings
but never commits. We drive the asynchronous one from blocking code, with a limit on each statement. A
cancelled wait for the standby is reported as a success with a warning, so a warning fails the turn. A
test does this to a real pair of servers.

**A failure's row.** Signatures grew to about 150 bytes while this was being written, and a PostgreSQL row
with its index entry takes about 80 before that. A campaign's marks come from a few hundred names, so
each row has a bit for each. With 80 marks of 240, 679,176 failures took 141 bytes each, all told.

**The canary** could have been a build that an operator names, or a replay of a known finding. The first
needs setting up, and a clean farm has no finding. One byte of memory makes any build fail, by the same
road as a real crash.

## What we got wrong

- **We dropped late failures**, reasoning that the seed would be run again. It is, but a rare leak does not
  repeat, and that is the failure most worth having. Our own test required the loss. Expired leases are now
  remembered, and a late failure becomes the seed's result, or turns its pass into nondeterminism. The cost
  is that a finished campaign can open again.
- **Three machines that cannot run a build** seemed proof enough against it. But broken machines are the
  idle ones, so they are the only ones that a background soak meets on a busy farm. A complaint now counts
  towards the three only once that worker has run something else.
- **A worker that gave a lease back** was the first to be offered it again, in the same exchange. One that
  could not download would have held up a campaign's last seed for ever.

The last two were found by reading, and have tests. One doubt remains by choice: a farm whose only live
worker is broken fails a good build after 30 seconds, since it cannot be told from a bad build.

## The tests of the upgrade from layout 7

`reprise/farm/tests/database/upgrade.rs` was run on SQLite with each part of the upgrade undone in turn. It fails with no upgrade, with any layout accepted, with a commit
part-way, and without any one of its five repairs. Nothing had checked that a running campaign finishes the seeds below its checked ones, so that assertion is new.
