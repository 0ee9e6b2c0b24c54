# KS-63: a leak of space passed for data that had outgrown its disk

Found by a second reading of the store's checks.

## How it showed
By reading. With an engine that was made to leave some replaced tables behind, one of 74 seeds of `small-disks` ended with a full disk and broke no older check. Other checks caught 18.

## Cause
`liveness` excused any node whose status said `full_disk`.

## Fix
`room.rs` adds up such a node's log, manifest, the tables that this names, and files set aside. It adds the manual's spare room: a fifth, twelve checkpoints and one merge, which we take for twice `level_ratio` tables. If all that fits the disk, `resource_limits` fails.

The clean store passed 290 seeds. On 289 more, with disks of 130 to 202 KB, it made 603 claims, and the check accepted each. Those ran before the fifth was added, and the nearest used 95% of the spare room. Older checks failed 121 of those 289, which we did not trace.

## Failed attempts
- The first version let the store's own recovery remove stray tables from a copy, so a bug in that removal would have hidden itself.
- We judged files at rest on each small disk that made no claim. The clean store then failed `regressions/full-disk-has-no-checkpoint.json` under luck 17548980084077524078. The operator's last status was probably older than the full disk. We did not trace it, and withdrew that part.

## Test
`resource_limits_catches_a_leak_that_fills_a_small_disk`.

## Cost, and what is left
One more recovery for each node that ends a run waiting for room. A leak passes if it fills no disk, is within the spare room, or lies inside the manifest's tables.

## Later: judged by the model
Tables now count only through the most data that the model has held, so a leak inside them is no excuse. `availability` excuses a node only while it also says that it lacks room. `resource_limits_catches_a_leak_inside_the_tables` plants 120 KB of live keys that no client wrote.

The stricter check found [a real bug](store-18-merges-wait-for-room-for-good.md) in a plan that had been kept as a false alarm.
