# The remedy for `replaced_process` destroyed confirmed writes

Found by the outside check of quorums.

## How it showed
A replacement held the only copy of a transfer. `status` advised a restart of the old process, after which a chain formed without the transfer.

## Cause
Only a voter could count as replaced, so a restart cleared that.

## Fix and cost
Those of [chain-1](chain-1-replaced-process-completes-five.md). `status` now says to bring back the machines that served last.

## Test
`a_replaced_machine_that_boots_again_is_known_after_logs_are_trimmed`, and `each_wait_is_named_once_with_its_remedy` for the advice.
