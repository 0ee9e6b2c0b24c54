# A replaced machine that booted again completed a quorum of five

Found by the outside check of quorums.

## How it showed
As [chain-1](chain-1-replaced-process-completes-five.md), but the old machine had died, and booted in place of its replacement.

## Cause
Nothing on a disk said where each node had last served.

## Fix and cost
Those of chain-1.

## Test
`a_replaced_machine_that_boots_again_is_known_after_logs_are_trimmed`, in `chainkv/sim/tests/schedules/replacements.rs`.
