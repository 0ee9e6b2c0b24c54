# Stories that ask and wait

The store had a second, private simulator of 588 lines, since a story could only wait for a time or a probe. Its 145 tests
read a node's status, chose the next fault from it, edited disks, and ran loops of clients.

## Options

| Design | Verdict |
|---|---|
| Steps as data in the plan, each beginning when the last has ended | Not built. The tests pass values from step to step, such as the chain's order and boot IDs, so the data would become a language. The shrinker and every mutation would need relative times. |
| The simulator as a library inside the test's process | Not built. It gives up `--patch`, the traps and crash reports. |
| **The test drives a build over its socket, and what it does is recorded as an ordinary plan** | Built. The tests moved almost unchanged. |

The simulator needs a fault's end when the fault strikes: held messages, pauses and restarts are scheduled then. Ending a
fault early would need a second path for each kind. So the run starts again when a story looks at it after a change of faults.
That is quadratic, but a story always sees a run of its plan. Requests are added without a restart. Each new run's replies are compared with those seen before.

Expectations are not in the plan. Shrinking against one would only remove the write that it expects.

## Cost

On a busy machine the tests take about 450 s of CPU, where the old simulator took 80. Five random schedules, with hundreds of faults each, are most of that, and are left out
of the first tier. The median test takes under a second. Under nextest each test also spent 0.8 s, under one lock, for cargo to find nothing changed. The tests of one run now share a build.

## What the move showed

131 of 142 passed at once. Three failed on a missing case in the simulator. Six leaned on the old one's simplifications: a restart
that takes no time, disk steps that are whole events, jobs whose syncs are free, and reads that are slow only in jobs. Their set-up changed, and their assertions did not.

Two are bugs of the store that the old simulator hid, and are now expected failures:

- If all five nodes pause together for 400 to 480 ms at a time, the chain changes: in 46 of 50 seeds, against 5 of 10 at 380 ms and none of 40 below that.
- If every read of every disk takes 3 s, the tail is dropped. The old simulator delayed a lookup once, however many reads it made.
