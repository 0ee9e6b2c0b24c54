# review-425: a recheck took a short run's ID for a seed if its plan was missing

## How it showed
With a finding's plans missing, as they may be from the copy of a farm's campaign, a hunt ran other plans in their place, and called the finding `gone`. Found by reading, after review-330.

## Cause
A recorded failure without a plan was taken to be a reference seed.

## Fix
Such a failure is left out, and the finding is not called `gone`.

## Test
`driver::rechecks::a_short_run_whose_plan_is_missing_is_not_rechecked_as_a_seed`.

## Cost
One more query for each failing short run. The finding stays `undecided` in that state directory for as long as a plan is missing.

**Review.** The change was read, and no case with a missing plan was run. With its plans present, a fixed finding of guided runs on a farm was `gone`, there and locally.
