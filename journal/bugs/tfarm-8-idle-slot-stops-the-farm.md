# tfarm-8: an idle logical slot stopped the farm

Found by the outside check of the farm, at 4adc7149.

## How it showed
With a standby that has `hot_standby = off`, making an unused logical slot failed every write.

## Cause
The fix of outside-2 matched names by substring, and a slot with no session has the empty name. The farm then asked a standby that cannot answer.

## Fix
The design of tfarm-4 looks at no slot. The primary shows how far its standbys are, to a role with `pg_read_all_stats`.
For another role, the primary's word is taken if no more receivers match the setting, by whole names, than there are hosts that say that hot standby is off. tfail-2 narrowed this.

## Test
`a_standby_that_takes_no_connections_is_enough_beside_an_idle_slot_and_an_archiver` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
That refusal is known by its English words, which PostgreSQL has had since version 14. Otherwise the role needs the grant, and the error says so.
