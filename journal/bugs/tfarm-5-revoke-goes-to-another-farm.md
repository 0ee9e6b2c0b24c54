# tfarm-5: `farm token revoke` acted on another farm

Found by the outside check of the farm, at 4adc7149.

## How it showed
With `$REPRISE_FARM` set, it said "revoked", and the token went on working.

## Cause
A database that `farm up` had left in the state directory came before the variable.

## Fix
That database is used only if nothing names another farm. So it is for `create` and `list`.

## Test
`a_token_is_revoked_on_the_farm_that_is_named_and_its_users_hunt_ends` in `reprise/cli/tests/farm/security.rs`.
