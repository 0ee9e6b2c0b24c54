# audit-1: a node that is short of CPU can stay in the chain for over 5 s (open)

## How it showed

On ed49ed1e, a head that got 4 ms of CPU in every 400 was dropped after 5.5 s. That broke S33 in one episode of six, on a machine with a load average of about 100.
The other five took under 5 s. On 3b9bb35 it was one episode of ten, at 6.0 s. No answer was wrong.

## Cause

By reading only: nothing measures a node's own lack of CPU. It shows as long round trips, and those scatter between 0 and 400 ms
(this node reported 118, 180, 101 and 294), so the 2 s for which they must stay long can begin again.

## Fix

None has been tried.

## Test

`tests/audit/run audit-1`, which holds in most runs.

## Cost

None.
