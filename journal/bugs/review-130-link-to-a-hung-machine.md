# review-130: the replacement of a machine that hung never joined

Found by a review of the fixes that followed the audit.

## How it showed
A review stopped a node with SIGSTOP, and replaced it at another address as `operating.md` says. The others logged the new address, but the replacement heard none of them.
It was still out after a minute, in all four runs.

## Cause
A new address was used only for the next connection. The kernel of the hung machine kept the old ones open, and took the heartbeats that were meant for its replacement.

## Fix
A link is given up once its peer's address has changed. A name with several addresses now always gives the lowest, so the order of a resolver's answers breaks no link.

## Test
`a_machine_that_hangs_is_replaced_although_its_connections_stay_open` in `chainkv/server/tests/processes/secured.rs`, which failed without the fix.

On real processes under load, one or two nodes were replaced in this way, and their old processes were then resumed for 20 s. In six such episodes the chain did not change, and writes never stopped for a second.

## Cost
Each flush of a link looks its address up, under a lock. That was not measured.
