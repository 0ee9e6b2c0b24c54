# review-332: `hunt --resume` passed without the seed that had been running

## How it showed
A hunt was past its `--seconds`, and waited for a seed with an endless loop. After Ctrl-C or `kill -9`, `hunt --resume` exited with 0 at once. Found by a tester of the `reprise` command.

## Cause
At its limit a search handed out no seed, not even one that it had begun before.

## Fix
Each save records how far the seeds have been begun. A resumed hunt checks all below that, whatever its limits.

## Test
`driver::stopping::a_hunt_that_is_resumed_past_its_limit_checks_the_seeds_that_it_had_begun`, and one of the same kind in `hunt/search.rs`.

## Cost
A resumed hunt can pass its limit by those runs. The saved totals have one more field, which earlier versions ignore. For a campaign of an earlier version, only the seeds below the highest checked one are known.
A short run that was in progress is not made again: it is a random draw, which the hunt was never asked for and does not count.

**Review.** The case now holds. Clean hunts with `--seconds`, `--budget`, `--seeds` and `--guided` were stopped by SIGINT and by SIGKILL, and passed when resumed. So did hunts of 3b9bb35 with `--seconds` or `--seeds`.
