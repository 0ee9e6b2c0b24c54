# review-450: a hunt passed after a restore had lost the failure that it announced

Found by the tester of review-401's fix.

## How it showed
A waiting hunt printed a failing seed. The farm was restored from an earlier backup, the campaign ended at its time limit without that seed, and the hunt exited with 0.

## Cause
review-401 compares a copy only with an earlier one, and a waiting hunt makes none until the end.

## Fix
The hunt remembers the seeds that it has announced. If its copy lacks one, it does not count as finished, and the summary names the seed.

## Test
`a_hunt_does_not_pass_once_a_restore_has_lost_the_failure_that_it_announced` in `reprise/cli/tests/farm/troubles.rs`, which failed without the fix.

## Cost
None. Only that hunt knows what it announced: a later `hunt --resume` gives the restored farm's own verdict, which is all that is left.

**Review.** The original case now exits with 2. Clean hunts on a farm still passed, as did blind and guided ones whose only failures were ignored.
