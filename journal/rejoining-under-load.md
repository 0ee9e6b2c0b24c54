# Rejoining under load

**Problem.** The story that guards `d17a075` pins `job_latency_us`, because it failed on some seeds even
with that fix. A pin can hide a bug. Our guess was that the load alone saturated those seeds' disks.

**The guess was half right.** We freed the setting and kept the load on until 40 s. The node restarts at 6 s.
Each figure is one simulated run, of about 42,000 operations.

| Seed | Job latency | Unknown outcomes with no fault | Rejoins at | With the members' slack |
|---|--:|--:|--:|--:|
| 12, as drawn | 104 ms | 11,562 | 15 s | 15 s |
| 12 | 50 ms | 2,251 | 61 s | 60 s |
| 12 | 25 ms | 0 | 45 s | 27 s |
| 12 | 12 ms | 0 | 11 s | 8 s |
| 12, with 64 MiB of log kept | 25 ms | 0 | 65 s | 44 s |
| 27, as drawn | 300 ms | 0 | 42 s | 42 s |
| 27, with `log_pin_bytes` at 64 MiB | 300 ms | 0 | 11 s | 10 s |

Seed 12 is saturated as drawn. But at 25 ms the chain serves everything, and the node still stays out
until the load stops. Seed 27 keeps only 24 KB of log for a copy, and installs eight snapshots in a row.

**Options.** A copier stops at one checkpoint's worth of changes, and a member at two. Giving it the same
slack (the last column) helped only at times, and might bring back the stops that
[large checkpoints](large-checkpoints.md) were cured of. Slowing clients while a node catches up would
settle it, and was not built. [The operator's guide](../docs/chainkv-operating.md#when-something-fails)
states the limit.

**The story itself was a weak guard.** Without the fix, so many of its 16 seeds fail:

| Load | Seeds that fail |
|---|--:|
| 1,000 a second, in chunks of 512 bytes | 1 |
| The same, with no slack in timers | 4 |
| 3,000 a second, in chunks of 256 bytes | 4 |
| The same, with no slack in timers | 10 |

The last was added as a second story.

**Later.** Once [congestion was paced](overload.md), the copier got the members' slack, and slices grew to at least
64 keys. The same story, run on both builds:

| Seed | Job latency | Rejoined at | Now |
|---|--:|--:|--:|
| 12 | 104 ms | 15 s, with 10,555 unknown outcomes and 14 more changes of chain | 10 s, with one and none |
| 12 | 50 ms | 62 s | 8 s |
| 12 | 25 ms | 43 s | 7 s |
| 27 | 300 ms | 45 s | 45 s: it still keeps too little log for a copy |
