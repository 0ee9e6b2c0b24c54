# An empty loop is a hang

`for (;;) {}` in an executable was reported as `liveness`, and at the start of a program it made the trial run refuse the build.
The test that showed this was [changed to a counting loop](reviewing-the-changed-checks.md) in `471a6ef`. It now has the empty loop again, and the counting loop has a test of its own.

The rewriter gives a preemption point to each short loop that only reads, because such a loop usually waits for another thread.
So simulated time passed, every event returned, and the watchdog had nothing to stop.

| Option | Why not |
|---|---|
| Give an empty loop no preemption point, and leave it to the watchdog | Each run would cost the watchdog's timeout, and a loop that waits for a signal would become a hang. |
| Report any thread that spins for some seconds | A spin lock's holder may rightly wait that long for a stalled disk, and a polling thread spins for ever. |
| Blame a spinning thread when `liveness` fails | A polling thread would give every liveness bug one symptom, and a program that prints no history would still pass. |
| **The rewriter notes loops that have no branch out and store nothing. A thread that stays in one for a simulated second is hung.** | Chosen. |

The options were reasoned about, and only the last was built. The second of grace lets another thread end the process, and a process
that has an alarm set is excused. A loop that could end, such as a wait for a flag that nobody sets, is still reported only as `liveness`.
