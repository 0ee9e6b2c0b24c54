# One old disk blocked every chain

Found by the outside check of quorums.

## How it showed
As [chain-2](chain-2-epochs-go-backwards.md), but after a checkpoint. No chain formed, `status` named no wait, and `recover` did not help.

## Cause
The forgotten START ranked first, and the other four could not copy a log that contradicts their checkpoints.

## Fix and cost
Those of chain-2: the later chain now outranks that START. Disks that an earlier program left in this state are not mended. Empty the one old disk.

## Test
`a_forgotten_start_does_not_block_nodes_that_have_checkpointed_past_it`, in `chainkv/sim/tests/schedules/eras.rs`.
