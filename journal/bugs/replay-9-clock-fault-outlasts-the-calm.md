# replay-9: a clock fault lasted 2 s into the calm

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A clock was still an hour ahead 1.9 s after the calm began.

## Cause
No clock is set within 2 s of a suspension or a freeze.

## Fix
A suspension that near the calm is withheld while the node's clock is wrong. A freeze is noticed when the calm begins, at the latest.

## Test
`a_stop_just_before_the_calm_leaves_no_clock_wrong_in_it` in `reprise/sim/tests/sim/real_host.rs`.

## Cost, and what is left
Before the calm, a suspension can still put off the start or end of a clock fault by 2 s. Withholding those too would test fewer combinations.
