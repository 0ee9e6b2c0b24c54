# review-40: `verify` accepted a fix that made some seeds nondeterministic

Found by a review of the fixes that followed the audit.

## How it showed
A fix made 3% of seeds depend on an address. A hunt found them, but `verify` said `fixed`.

## Cause
`verify` ran each plan once, unless the bug itself was nondeterminism.

## Fix
Stretched variations, recorded failures and fresh seeds are checked as a hunt checks them. A mismatch is judged like any other new failure: set aside if the old build has it too,
`not_fixed` if eight runs with other luck show it only on the new build, and otherwise `inconclusive`. The run's own failure, which a mismatch replaces, is judged as well.

## Test
`driver::rechecks::a_fix_that_makes_some_seeds_nondeterministic_is_no_fix`.

## Cost
That part of `verify` makes twice the runs. The variations before it still run once. Few long seeds fit in the allowance, so a rare leak can still need a hunt.

**Review.** `verify` accepted none of four more fixes that leak in a few seeds: through a log line, a static, an address after a restart, and a `HashMap`.
