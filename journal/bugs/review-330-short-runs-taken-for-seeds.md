# review-330: after a hunt without `--seeds`, `verify` ran none of the failing short runs

## How it showed
A plain hunt recorded about 1,700 failing short runs. After half a fix most of them still failed, and `verify` said `fixed`. Found by a tester of the `reprise` command.

## Cause
An ID counted as a short run's only if it lay outside the hunt's range of seeds. Without `--seeds` that range holds every such ID, so each was expanded as a seed, and an unrelated plan ran.
`replay` made the same test before it said that a copy lacks a plan.

## Fix
Both ask `State::is_short_run`, which goes by the seeds that the campaign has checked.

## Test
`driver::rechecks::verify_runs_the_failing_short_runs_of_a_hunt_that_was_given_no_seeds`.

## Cost
One small query for each short run.

**Review.** The case now holds. A real fix was `fixed`, with every failure run again, after plain and guided hunts and after seeds from 2^63 on, both locally and on a farm, and in state directories of 3b9bb35.
