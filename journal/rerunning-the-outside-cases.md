# Running the outside cases of executables again

Small programs from outside the repository each stand for a kind of fault that reprise once had. They were run again, once each, after the verdicts of executables were redesigned.
Three were left to the work on the search: the two of PostgreSQL, and SQLite's.

| Set | As written | After the change below |
|---|--:|--:|
| Cases from other testers' users | 16 of 19 | 19 of 19 |
| Reproductions of the emulation's bugs | 19 of 19 | |
| Reproductions of the bugs in checks of histories | 4 of 5 | 5 of 5 |

The four that do not hold as written all ask for something that reprise now deliberately does not do. No product code was changed for them.

| Case | What happens | With what it holds | The project's own test |
|---|---|---|---|
| `set-up-complete`, `quiet-period` | No run fails, but the hunt exits with 2. Their one program also has other workloads' assertions, which nothing reaches. [No rule can pass that safely](unreached-assertions.md#no-rule-meets-both). | `may_not_reach`, naming those | `executables/phases.rs`, `executables/steering.rs` |
| `buggify-in-a-process` | The hunt exits with 2, and says that the site is compiled out. | The feature `reprise-host/simulation`, as the case itself allows | `executables/hooks.rs` |
| A C node that prints `fatal error`, and exits with 1 | It is no panic, but it is a `node_exit`, since a node's error status is now a finding. | `may_exit_with = [1]` | `a_fatal_error_is_a_panic_only_with_the_stacks_of_go` |

## Binary counters

A client with a binary counter in its replies was once told that its recovery was in doubt. That was tried with counters of 2, 4 and 8 bytes, in both byte orders, with steps of 1 to 100 and one to three clients.
None of 570 seeds was doubted, and a server that gave only `0xff` after a restart was.
One doubt remains, in a run of 900 s with four counters that share a place in the reply. Calling any varying byte a counter would end it, but would also pass a status that lies beside an ID. So it stays undecided.

## A lost write that a later one hid

With the promise `convergence`, the workload of `init` passed a server that never synced. It wrote four keys all the time, so each was written again before any read had to be fresh.
Giving every write its own key would leave no races for linearizability to judge. So half of the writes go to the four keys, and half to keys that are written once.

## Not explained

A proxy in a check of the farm once read a reply to `/exchange` that had status 200 and was not UTF-8. The coordinator makes that reply with serde, and never compresses it. It was not met again, and was not traced.

A `crash_point` that names a sync never fires before one in the background, which is what an executable's `fsync` is. The plan then passes with that fault idle. The search aims at such syncs by time, so only written plans are affected.
