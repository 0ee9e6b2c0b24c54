# tfail-5: a server that hid pg_stat_activity took no write

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
Every write failed, and the error advised a standby and a grant, though both were there.

## Cause
The question to each host used that view, and its error was dropped.

## Fix
It uses the function on which `pg_stat_replication` itself rests. If a host cannot be asked, the commit's error says why.

## Test
`a_server_may_hide_pg_stat_activity` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
The role must still be able to read `pg_stat_replication` and `pg_stat_wal_receiver`.
