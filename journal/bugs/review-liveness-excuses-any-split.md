# The `liveness` check excused any split into lineages

Found by a review of the fixes that followed the audit.

## How it showed
A review found it by reading. A store whose nodes never followed a recovery passed, and so did any outage in a run in which the operator had once sent an order.

## Cause
Some splits do need an operator, and the simulated one could not empty a directory. So the check asked only that the nodes run, if a recovery had not finished and some node reported another lineage.
The time limits lapsed for good at the first order, even one that was refused.

## Fix
The excuse is gone. Once faults have stopped, the operator compares the five nodes' lineages and logs (`chainkv/sim/src/workload/splits.rs`). If the documents say that all five follow some lineage, it does nothing.
If not, it keeps the lineage of an intact disk, and restarts on an empty directory just the nodes that need not follow that. The store must then recover as in any other run.

The time limits lapse when a node accepts an order. They apply again once a later write has passed through a chain of all five.

## Test
In `chainkv/sim/tests/checks/firing/liveness.rs`, each with a bug that the old check passed:

- `liveness_catches_a_split_that_needs_no_operator`
- `a_store_must_recover_once_a_disk_of_another_recovery_is_emptied`
- `time_limits_apply_again_once_a_forced_recovery_is_over`

## Cost
None to the store. The operator takes ancestry from the store's own `Lineage::kept_of`, so a mistake there could still be excused; `schedules/lineages.rs` tests that.

**Review.** A hunt with `forced-recovery.toml` raised no false alarm in 394 seeds and 25,241 short runs. By reading, the excuse for five blank disks applies only if the simulator itself has seen each of them lose data.
