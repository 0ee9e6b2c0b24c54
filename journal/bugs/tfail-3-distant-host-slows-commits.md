# tfail-3: a distant host in the URL slows every commit

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
With an asynchronous standby at a round trip of 200 ms, a write went from 3-6 ms to 256 ms, and a hunt of 2,000 seeds from 3.5 s to 12-14 s.

## Cause
This is the cost of the fix of tfarm-3: each commit waits for every host that answers within a second.

## Fix
None. Not waiting would let an old primary acknowledge work after that host's promotion. The manual gives the cost.

## Test
None: it is a cost, and no answer is wrong.

## Cost, and what is left
Leaving the distant host out of the URL avoids it, but the farm then does not follow a failover to that host.
