# outside-2: a logical subscriber counted as the standby

Found by the outside check of what the code assumes of PostgreSQL, at 38dd6d1f.

## How it showed
With `synchronous_standby_names = '*'` and the only standby down, a hunt finished. After a failover its campaign was gone.

## Cause
PostgreSQL ends a commit's wait for any receiver whose name matches. The farm only checked that the setting was not empty.

## Fix
A query travels with each commit, and asks whether a receiver that cannot be promoted may have confirmed it. If so, the farm asks the URL's other hosts until one has that much of the log.
Refusing wildcards would have refused working farms. Flush positions in `pg_stat_replication` are hidden from a plain role.

## Test
`a_commit_that_only_a_logical_subscriber_has_confirmed_is_not_acknowledged` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
With several hosts, one more statement in a commit's round trip, and with such a receiver a round trip to a standby. Neither was measured.
Not covered: a database behind a single address. This fix has since been replaced: see tfarm-4 and tfarm-8.
