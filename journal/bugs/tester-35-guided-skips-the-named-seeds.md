# tester-35: `--seeds` with `--guided` checked none of those seeds

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Seed 3 failed, and `hunt --seeds 3..4 --guided` exited with 0.

## Cause
In a guided hunt a seed only stood for 200 short runs.

## Fix
A goal records that the user named its seeds. Each is then checked after its short runs, locally and on a farm, so that its result stands for both.

## Test
`driver::guided::the_seeds_that_are_named_are_checked_too`. Three tests expected such a hunt to check no seed, or to fail none, and now expect it to check each.

## Cost
One checked seed for every 200 short runs. A campaign that an earlier version began is resumed as it was.

**Review.** The failing seed was checked with `--isolated`, with `--first`, and under limits of a millisecond.
