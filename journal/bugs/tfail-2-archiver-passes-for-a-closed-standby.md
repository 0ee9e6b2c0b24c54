# tfail-2: an archiver passed for a standby with hot standby off

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
With `'*'`, an archiver and an ordinary role, the standby ran but was cut off from the primary. A hunt finished, and the failover lost it.

## Cause
The farm counted one receiver for each host that refuses connections, though such a host need not be attached.

## Fix
The primary's word is taken only if `synchronous_standby_names` has no `*`, and no more names than there are such hosts. Barman's receiver is also known by its name.

## Test
`an_archiver_does_not_pass_for_a_detached_standby_that_takes_no_connections` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
With hot standby off on every standby and any wider setting, the role needs `pg_read_all_stats`, as the manual says.
Without that grant, a setting that names an archiver in place of such a standby still passes.
