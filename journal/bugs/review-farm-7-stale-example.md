# review-farm-7: A seed that turned out to be nondeterministic stayed another finding's example

Found by a review of the fixes that followed the audit.

## How it showed

Seeds 0 and 7 failed alike, and then a late pass of seed 0 came. The finding had only seed 7, but still showed seed 0 and its plan, which may pass.

## Cause

A failure type's example was written once.

## Fix

When an example's row gets another type, the type takes one of its remaining failures, or else the next one that comes. A worker supplies the plan.

## Test

`a_seed_that_ends_in_two_ways_is_no_longer_its_findings_example` in `reprise/farm/tests/database/late_answers.rs`, in three orders.

## Cost

One scan of the campaign's failures when that happens. A row keeps no summary or evidence, so such an example has none until it is shrunk or replayed.

**Review.** With real workers, a seed failed on one machine, passed on another, and was reported late from a killed worker's spool, with and without shrinking. The finding's example was another seed, and replayed.
