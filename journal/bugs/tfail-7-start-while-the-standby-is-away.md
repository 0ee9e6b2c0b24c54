# tfail-7: a coordinator that started while the standby was away exited

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
With the only standby away for 15 s, it exited after 5 s. With the primary away for as long, it waited.

## Cause
Only opening the database was repeated, and not the first writes.

## Fix
Each step of starting is repeated for up to 45 s.

## Test
`a_coordinator_that_starts_while_the_standby_is_away_waits_for_it` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
A new `--store` that cannot be reached is now logged each second, and refused only after 45 s.
