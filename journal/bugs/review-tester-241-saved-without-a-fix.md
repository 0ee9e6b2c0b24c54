# review-241: `verify --save` saved a plan that was not shown to be fixed

Found by a review of the fixes that followed the audit.

## How it showed
With the verdict `inconclusive` it printed "saved", although its help says "If it is fixed".

## Cause
It saved whenever there was no failing plan to show.

## Fix
It saves only with `fixed`.

## Test
`driver::triaging::without_the_old_build_a_pass_is_inconclusive`.

## Cost
None. `shrink --harden` keeps a plan whatever the verdict.

**Review.** For a panic, `--save` wrote its file with `fixed`, and none with `not_fixed` or `inconclusive`.
