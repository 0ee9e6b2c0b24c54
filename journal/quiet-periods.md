# A quiet period waits for the faults in force

A workload ran `$ANTITHESIS_STOP_FAULTS 8`, waited three seconds, and asserted that a correct server answers. The variable was unset, so that was a false alarm.

| How to begin the period | Result |
|---|---|
| End every fault at once | Held packets, pauses, stalls and restarts are already in the queue with their times, and a handler that was paused has already run ahead to its waking. Each kind of fault would need its own undoing. |
| Start the run again with the faults cut short | It doubles the cost for each period. A fault's length also decides some of its earlier effects, as a swizzle's does, so the request might not come again. |
| **Stop new faults, and return once the old ones have ended** | Chosen. It needs only each fault's end, so it holds for kinds that are added later. |

`preempt` and `thread_stall` last up to 15 s and schedule nothing, so they are ended at once. The default profile's other faults last 5 s at most, apart from clocks (10 s) and an operator's step.
A `reorder` holds packets beyond its end, so its longest hold is waited for too. A process that was cut off in advance, for a kill that the period then cancels, is ended as by an exit.

Faults that fall in the period are dropped. Moving them later would change times that the shrinker and `explain` compare with the plan's.
The cost: a workload that asks for 8 s every 5 s meets faults only in its first two seconds, and a hunt of 10 s of CPU listed 9 of 21 kinds of fault as not reached.
