# verdict-12: a variant's runs were judged with another calm

Found by the outside check of the local verdict, at 38dd6d1f.

## How it showed
A correct variant with a slow start was reported as stuck, in a plan with a calm of 5 s instead of 60.

## Cause
The search took the whole calm from seed 0, whatever a plan's variant.

## Fix
`Searcher::whole_calm` asks the build once for each variant. All four users of the calm call it.

## Test
`a_variant_with_a_longer_calm_is_given_that` in `reprise/cli/tests/driver/guided.rs`.

## Cost, and what is left
None.
