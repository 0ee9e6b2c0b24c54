# audit-1: a node that was short of CPU could stay in the chain for over 5 s

Found by the repeated audit.

## How it showed

On ed49ed1e, a head that got 4 ms of CPU in every 400 was dropped after 5.5 s. That broke S33 in one episode of six, on a machine with a load average of about 100.
The other five took under 5 s. On 3b9bb35 it was one episode of ten, at 6.0 s. No answer was wrong.

## Cause

Nothing measured a node's own lack of CPU. It showed as long round trips, but those scatter between 0 and 400 ms, and each tick that found them short took back part of the 2 s for which they must be long.
Each late tick also counted for only 312 ms of its 400, so that one long pause would not count.

## Fix

Heartbeats say how late their sender's last two ticks both were. Once a node is under suspicion, it counts as slow for all the time that this exceeds four times the usual, plus four times `slow_ms`.
Lateness alone raises no suspicion, and neither one pause nor a shortage on all nodes stands out.

## Test

`short_of_cpu.rs` in `chainkv/fuzz/tests/schedules`. Its first test failed at the third of its 30 seeds. `short_cpu` in `tests/audit/store/check` plays it on real processes.

## Cost

Heartbeats have one more number, within protocol 7. Such a node still reports a slow link, and not a slow CPU.
