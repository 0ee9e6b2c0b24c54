# What a shrink of executables paid for

Two findings of the tokio ledger took 113 and 218 core-seconds to shrink on four jobs, against a goal of 60. A line of CPU time after each pass showed three causes.

1. **Each job confirmed the failure for itself.** The run that watches for reads of patched code takes about 11 core-seconds there, and each runner made it at its first failure. So did each job of a hunt. The answer is now kept for the build and the symptom, and other runners wait for it.
2. **Retries were priced as those of handlers.** A candidate gets as many other lucks as one whole run pays for, and a whole run counted as at least 100,000 events. A ledger's run has 5,000, each about fifty times as dear, so every removal of a fault was tried 17 times. For executables the least is now 25,000.
3. **Two thirds of each run was its calm.** A history is judged when the run ends, so the shrinker took the whole calm for necessary. It now tries the best plan once with a calm of three seconds. If the failure shows, candidates are screened so. Only a whole run is ever kept.

| Finding | Before | After | Faults, before and after |
|---|--:|--:|--:|
| A stale read, from 20 faults | 102 runs, 113 s | 67 runs, 33 s | 2, 2 |
| A node's exit, from 32 faults | 212 runs, 218 s | 141 runs, 68 s | 2, 2 |

These are single trials on a busy machine, on the two findings that showed the causes. The three changes were not measured apart. By the passes' times, the first saves about 35 s of each.
