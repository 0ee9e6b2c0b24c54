# tv-2: `verify` overlooked what a hunt that passed knew of the farm

Found by the outside check of the changes to verdicts, at 952468a7.

## How it showed
CI added 200 failures on the farm. After a hunt of a partial fix, `verify` without `--farm` said `fixed`. One of the 200 still failed.

## Cause
It read only the rechecks of campaigns that listed the finding. A hunt of a fix lists none.

## Fix
It reads the finding's rechecks in every copied hunt of the system.

## Test
`the_copy_of_a_hunt_that_passed_shows_that_failures_are_missing` in `reprise/cli/tests/farm/evidence.rs`.

## Cost, and what is left
More verdicts need `--farm`.
