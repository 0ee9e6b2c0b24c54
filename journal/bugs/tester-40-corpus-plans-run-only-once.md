# tester-40: most plans entered the corpus without a second run

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
About 150 plans were saved after about 60 second runs.

## Cause
One step in 32 confirmed a candidate, and candidates were saved too.

## Fix
Only confirmed plans are saved, as only those are shared on a farm. A local hunt confirms the waiting candidates when it runs out of seeds, or in the last tenth of its limit.
A candidate that another core's process replays is confirmed by that run, which is now counted among the second runs.

## Test
`driver::corpus::every_plan_that_is_saved_has_run_twice`.

## Cost
Up to a tenth of a hunt with a limit, while its corpus is young. A hunt that is stopped, or ends at `--first`, loses the candidates that were still waiting.

**Review.** Five guided hunts, of 1 to 30 seeds or 1 to 3 seconds, on one core or four, each made more second runs than it saved plans. Only
the counts were compared.
