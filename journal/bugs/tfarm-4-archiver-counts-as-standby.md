# tfarm-4: a WAL archiver counted as the standby

Found by the outside check of the farm, at 4adc7149.

## How it showed
With `synchronous_standby_names = '*'`, a `pg_receivewal` under Barman's name and the standby down, a hunt finished. The failover lost it.

## Cause
The fix of outside-2 doubted only receivers that it knew by name.

## Fix
Each commit needs evidence that a standby has it: that standby's own word, or the primary's position of a physical receiver that replays. One shared connection to each host asks (`hosts.rs`).
A first attempt also asked after transactions that had written nothing, for which PostgreSQL itself does not wait. A failover test showed that.

## Test
`a_commit_that_only_an_archiver_has_confirmed_is_not_acknowledged_whatever_its_name` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
With several hosts, one more connection to each, and a round trip to them after each commit, when its locks are free. A coordinator that reaches no standby cannot write unless its role has `pg_read_all_stats`.
Not covered: a single address, and for a role without that grant, several addresses of one server.
