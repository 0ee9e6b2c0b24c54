# tfail-1: with one of two proxies down, no coordinator could start

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
The URL named two proxies of one primary, and the role was an ordinary one. With one proxy down, a restarted coordinator exited.

## Cause
Only a process that had heard both at once knew that they were proxies.

## Fix
The sweep records that in the farm's state, by the list of hosts, and every process reads it at its start. It is forgotten once those hosts lead to a primary and a standby.
Comparing the server's own address with the URL's would have taken any translated address for a proxy.

## Test
`a_coordinator_starts_while_one_of_two_proxies_is_down` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
One optional field in the farm's state. A coordinator must have heard two of the proxies once.
Behind proxies, a role without `pg_read_all_stats` still cannot tell an archiver with an unusual name from a standby.
