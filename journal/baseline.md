# The baseline

The tag `baseline` is `9e92466`: the first commit at which a build could be hunted on a farm, and its
failures grouped, shrunk and explained. All later speed and search work is compared with it. It predates
several fixes to the farm, so use it for its simulator and not for its coordinator.

## Speed

On a quiet 32-core machine, in two turns, a checked seed cost 515 and 477 ms with one core busy, which
is 16.2 and 15.7 floors, and 716 and 708 ms with all busy. That is 42 seeds a second.

## The zoo

`reprise zoo --seeds 1500 -j 4`, on a busy machine. Seeds already running at the first failure count.

| Bug | Seeds | Search, core-s | Shrink, core-s | Faults | Broke |
|---|--:|--:|--:|--:|---|
| `boot-commits-whole-log` | 7 | 6.0 | 5.9 | 35 → 2 | agreement |
| `boot-trusts-page-cache` | 5 | 4.1 | 1.6 | 32 → 1 | durability |
| `confirm-ignores-boot-id` | 50 | 26.4 | 1.3 | 32 → 2 | start_names_its_members |
| `confirming-never-gives-up` | 45 | 23.8 | 21.5 | 35 → 2 | liveness |
| `copier-commits-past-match` | 7 | 6.1 | 5.0 | 35 → 1 | agreement |
| `copying-clears-blank` | 364 | 186.6 | 5.3 | 44 → 2 | durability |
| `forward-unsynced-entries` | 4 | 1.9 | 1.9 | 40 → 1 | acknowledged_entries_are_durable |
| `lease-ignores-suspension` | 16 | 11.8 | 1.5 | 48 → 1 | lease |
| `lost-probe-never-repeated` | 7 | 7.4 | 1.8 | 40 → 1 | liveness |
| `rank-by-length` | 10 | 8.0 | 40.7 | 38 → 3 | durability |
| `resend-acked-by-middle` | 96 | 53.9 | 1.4 | 47 → 1 | agreement |
| `silent-tail-not-waited-for` | 76 | 42.2 | 1.1 | 53 → 1 | lease |
| `skew-of-last-answer` | 4 | 2.7 | 1.0 | 40 → 1 | lease |
| `snapshot-keeps-recent-changes` | 7 | 5.3 | 2.0 | 38 → 1 | agreement |
| `snapshot-rename-unsynced` | 8 | 5.9 | 3.8 | 38 → 1 | durability |
| `stale-append-accepted` | 39 | 19.7 | 2.0 | 36 → 1 | membership |
| `start-on-majority` | 4 | 1.9 | 0.7 | 44 → 1 | durability |
| `timed-out-write-refused` | 4 | 5.2 | 4.1 | 32 → 3 | linearizability |

The geometric mean is 14.9 core-seconds to a shrunk finding. The other seven were hunted on a farm:

| Bug | Failed | Of |
|---|--:|--:|
| `reads-before-backlog-applied` | 14 | 60,000 |
| `read-matched-by-number` | 7 | 60,000 |
| `restarted-node-votes` | 2 | 60,000 |
| `recovery-with-four` | 4 | 300,000 |
| `only-members-confirm`, `retry-in-new-session`, `torn-header-not-mended` | 0 | 300,000 |

## Measuring several rare bugs in one build

Seven builds of 300,000 seeds would cost over 200 core-hours, so we first planted all seven in one, and
meant to replay each failure on single-bug builds. That went wrong twice.

- **One bug can hide another.** With `restarted-node-votes` every node is a voter, so the path that
  `recovery-with-four` spoils is hardly taken. The three commonest were given builds of their own.
- **A patch moves the schedule even when its bug does not bite.** Three of the first eight failures passed
  on every single-bug build, and looked like bugs in the store. One was put down to its bug by its shrunk
  plan, and two by adding the other patches back one at a time.

The last four bugs shared a build. Three of their directed plans failed on it at once, and the fourth
under the same two lucks of eight as alone, so none hides another there. That build had two more failures,
which only one patch's schedule reaches, but which were [not its fault](pairwise-skew.md).
