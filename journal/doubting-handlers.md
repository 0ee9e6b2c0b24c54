# Handlers that were blamed for what the simulator did

## The problem
Four known false alarms came from the simulator's own ways, and not from the program.

| What was blamed | The simulator's part |
|---|---|
| A crash, loop or deadlock after `Host::exit` or a kill | A dead process's handler runs on, and so do its destructors. |
| A poisoned or held static lock | That code unwound or was jumped out of, and statics outlive a simulated process. |
| A constant `HashMap` in a `thread_local!`, or one that a log line makes | It used up hash keys in a process's first run only, or in traced runs only. |
| Any executable, under `setarch -L` | Linux loaded the build among its guests' addresses. |

## Dead code
| Option | Verdict |
|---|---|
| Jump out of the crash or the loop, and go on | A bad store may already have done harm, and leaving each deadlock had stalled hunts when it was tried. |
| Doubt every failure after dead code has left early | Any `unreachable!()` after an exit would make all later findings `unsupported`. |
| **Doubt a crash in dead code, and after an early leave only a poisoned lock, a failed borrow or a deadlock** | Chosen. The run is `unsupported`, which is no pass, and the reason says what to change. |

The note that dead code has left early is kept for each run, and not for each process. Otherwise a real deadlock would be a finding in one process and `unsupported` in another.
So a lock that a run's last destructors poison still fails the next run in that process. That shows as a mismatch which names the static, and that is true.

## Thread-locals
We could have diverted each thread-local's first use, as we do for `LazyLock`. That mends only hash keys, and each type has its own copy of that function.
Resetting every thread-local of the system between runs ends the whole kind: a run is as if it had a thread of its own. The driver lists them in a second table, so that the generators, which are reset for every handler, cost no more than before.
A thread-local generator of the system's own is no longer a leak. A static one still is, and the test of that now uses a static.

## The layout of addresses
A process inherits two things that move its mappings: the limit on its stack, and its personality. The driver now resets both, which also brings back the varied addresses that `setarch -R` took from the comparison of two runs.
The sysctl `vm.legacy_va_layout` cannot be undone by a process. A build that finds its own code among the guests' addresses refuses to start and names that setting, so the result is an error and no finding.
Linking builds at a fixed address would have worked under it, but the host's own mappings would still fall among the guests', and code would no longer move between the two runs.
