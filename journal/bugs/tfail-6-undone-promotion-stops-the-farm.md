# tfail-6: a promotion that was undone stopped a running coordinator

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
A third host was promoted for 3 s, and then copied anew. The coordinator served again only after a restart.

## Cause
The latest timeline was remembered for good, in two places.

## Fix
It is kept in one. It is forgotten when the promoted host is a standby again, every host shows that it is not past the primary's timeline, and this coordinator acknowledged nothing on the later one.
Forgetting it when the promoted host falls silent would have gone back to an old primary at each crash of the new one.

## Test
`a_promotion_is_forgotten_once_no_host_has_its_timeline` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
If a host stays away or takes no connections, it still takes a restart, and the error says so.
