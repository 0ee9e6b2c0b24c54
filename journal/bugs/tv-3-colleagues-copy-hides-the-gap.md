# tv-3: a colleague's failures made up for missing ones

Found by the outside check of the changes to verdicts, at 952468a7.

## How it showed
`verify` was `inconclusive`, with 10 failures missing. Once `report` had copied 20 of a colleague, it said `fixed`.

## Cause
A recheck had the sum of its owner's failures, and everyone's copies were subtracted from that.

## Fix
A recheck names the occurrences (`OnFarm`), and each is compared with its own copy.

## Test
`the_copy_of_a_colleagues_hunt_does_not_make_up_for_missing_failures` in `reprise/cli/tests/farm/evidence.rs`.

## Cost, and what is left
About 32 bytes for each name in each recheck. Naming all would grow with the square of the hunts, so it names the latest 256.
Earlier failures count as missing, and such a finding needs `verify --farm`.
