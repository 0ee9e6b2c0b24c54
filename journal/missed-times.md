# The promised times that the store still misses

Each stays a known issue, with its plan in `chainkv/sim/known-bugs`. None of these arguments shows that no store could keep the time. They show what this one would have to give up.

| Plan | Where the time goes | What would help |
|---|---|---|
| `slow-link-is-dropped-late`, `undeclared/one-way-delay-stops-reads` | The tail's messages take 0.7 s. It needs 1 s to measure that and 2 s to be sure. Its word takes 0.7 s to arrive, and its lease lasts up to 1.4 s more. | Judging in under 2 s, which drops sound nodes for a few unlucky delays; or a shorter wait for the lease, which is unsafe. |
| `undeclared/lost-entries-on-slow-disks` | A link loses long entries. Finding that takes 2 s. The change then takes 2.9 s, since each sync takes 179 ms and each log file holds one entry. | Fewer syncs in a chain change. |
| `undeclared/lost-entries-on-full-links` | The sender repeats nothing until its backlog has drained, and only a lost repeat shows the fault. That takes 4.2 s. | Receipts for bytes on their way, which is a change of protocol. |
| `proposers-compete-on-slow-disks` | A proposer seals nobody until it has synced its entries, which takes 2 s here. The others see only that it has left, and propose too. | See below. |

## Competing proposers

A node outside the chain has nothing to sync, so it won that race, and all then waited while it copied.

| Attempt | Failures in 33 lucks |
|---|--:|
| None | 10 |
| A node that has been copying for 2 s does not propose. Undone. | 9 |
| A node outside the last chain leaves the change to a member that has begun it, for up to 2.5 s. Kept. | 2 or 3 |

In the rest, the joining node falls behind again while the members sync, and is not picked.
