# Thirteen bugs written without reading the fault generator

**Problem.** Someone who knows how seeds become faults plants bugs that those faults reach, and the
zoo then flatters the tester. These thirteen were chosen from the store's code and the plan format
alone, all before any seed was run. None was replaced or adjusted after its rate was known.

| Bug | Expected | Seeds 0..200 | Directed plan, lucks that fail |
|---|---|--:|--:|
| start-on-majority | common | 194 | 16 of 16 |
| boot-trusts-page-cache | common | 79 | 16 of 16 |
| snapshot-rename-unsynced | common | 47 | 12 of 16 |
| boot-commits-whole-log | common | 34 | 16 of 16 |
| snapshot-keeps-recent-changes | common | 33 | 16 of 16 |
| copier-commits-past-match | common | 28 | 16 of 16 |
| confirm-ignores-boot-id | common | 9 | 16 of 16 |
| rank-by-length | common | 2 | 16 of 16 |
| restarted-node-votes | deep | 0 | 16 of 16 |
| recovery-with-four | deep | 0 | 16 of 16 |
| copying-clears-blank | deep | 0 | 16 of 16 |
| torn-header-not-mended | deep | 0 | 7 of 32 |
| only-members-confirm | deep | 0 | 6 of 32 |

Each plan passed on the clean build under 32 lucks. Two hundred seeds show only that the deep five
are rarer than about 1 in 70; their real rates need a long hunt.

**Plans are written by hand**, not shrunk from seeds. A shrunk plan hangs on one message, and the
deep bugs had no seed to shrink. Five plans name nodes by number, because they need the same nodes
throughout ("the two that missed the writes"), and roles move.
Their stories hold for any numbering,
except that `only-members-confirm` also leans on ties in the line-up going to the lower number.
`torn-header-not-mended` counts disk calls from `checkpoint.writing` to reach each header write, so
it must be counted again if a one-key checkpoint comes to touch more or fewer pages.

**Rejected by argument, and not built.**

- *The proposer picks the wrong best log.* A member whose log outranks the chosen one refuses to
  confirm, which hides it. So `rank-by-length` changes the order of positions everywhere.
- *Damage in mid-log is taken for a torn tail.* That is a rollback of a node that is damaged
  already, which the protocol survives.
- *The promise is not synced.* Voters remember it, and a quorum of all five hears of any START
  that reached a disk. No schedule was found that loses a write.

**Wrong guesses.** `rank-by-length` was meant to lose a write. In its plan and both its seeds it
stops the cluster instead. And `boot-trusts-page-cache` and `snapshot-rename-unsynced` look like
bugs that need a power loss at the right moment, but the durability check recovers a copy of the
synced bytes, and so sees most cases with no power loss at all.

## Later blind bugs

Four bugs were written after the guided search was frozen at `fea430e`, without reading or running it.
They are what remained of seven candidates. The other three failed more than 1 reference seed in 3,000:
reading the log from its first gap (59 of 2,549), timing the lease wait from the start of the proposal
(2 of 2,549), and installing a snapshot during a checkpoint (2 of 4,500). Those counts are by symptom, in
builds with several candidates.

Four more were written in the same way after the search had been reworked and frozen again:
`other-boot-means-tail-left`, `outdated-lookup-is-kept`, `truncation-keeps-void-start`, and one
whose code is gone. Each had to pass the first 300 reference seeds, and to be in another area
than the rest. Two candidates did not pass: going on copying after joining a chain (1 of 84 seeds), and
never looking keys up again after a checkpoint (1 of 50, as a lapse of economy).

Snapshot transfer was later rewritten so that it can resume. `loan-outlives-install` can no longer happen. The three
snapshot bugs whose rate is "not measured" were written for the new design by its author, so they are not held out.
Nor are the bugs whose rate is "not planted": [the store really had them](bugs/early-bugs.md).
