# review-337: a worker that was stopped skipped a guided seed's short runs, and the hunt passed

Found by a tester of reprise and its farm.

## How it showed
`hunt --farm --guided --seeds 0..2` exited with 0 after about 95 short runs, and not 388, when its worker got SIGTERM.

## Cause
A named seed's result stands for its short runs too. A worker that was returning its lease left the short runs, and still checked the seed.

## Fix
The seed gets no result then, so another worker begins it again, as in a local hunt.

## Test
`a_guided_seed_that_a_stop_cuts_short_is_begun_again` in `reprise/cli/tests/farm/outages.rs`, which failed without the fix.

## Cost
Up to 200 short runs are made again for each core of a worker that stops.

**Review.** Guided hunts of six seeds ran again and again while workers and coordinators were stopped, killed, paused and cut off. Each passed, with a result for every seed and at least 170 short runs a seed.
