# review-31: with many lanes, writes timed out for over 40 s after an overload

Found by a review of the fixes that followed the audit.

## How it showed
With 32 lanes, long values and disk reads of 100 ms, the log held some 70 unapplied entries that nobody waited for, and each took about a second.

## Cause
The head logged one request that was bound to be late for each *lane*, and there were 160. It also timed only one entry at a time, so after a quick one it believed
the chain to be quick, and logged 90 at once on top of entries that had waited for 15 s. A new head had no measure at all.

## Fix
One late request for each *gateway* is enough to learn that the chain has recovered. The head goes by its oldest unapplied entry, and treats a log that it inherited as slow until it is applied.
After an overload it lets the unapplied entries at most double in each round (`protocol/backlog.rs`). Without that last rule, 1 of 32 lucks still failed.

## Test
The zoo's `many-lanes-outlast-the-load`, and `many_lanes_leave_no_backlog_behind` in `chainkv/sim/tests/checks/overload.rs`.

## Cost
After a chain change or an overload, a gateway's further lanes wait a few rounds longer. A burst that arrives before any entry has been slow is still logged whole.
