# Three planted bugs that chainkv's simulated checks passed

Found by the audit of 3b9bb35, in its review of the simulator.

## How it showed
The audit of the simulator planted three bugs, and hunts passed each: a gateway that never answers a command during faults, a forced recovery that keeps the
wrong log, and a failure to recover once three different nodes have ever been wiped.

## Cause
Only connections that were opened in the calm had to be answered. The reference's operator forced recovery only at first boot. `liveness` gave up as soon as
the fault budget did, which counts every node that was ever damaged.

## Fix
- The most patient third of the clients no longer hang up on a silent node unless a fault can explain that silence. They wait until the store's timeout is well past, and then fail the run.
- In a quarter of reference seeds, an operator forces recovery with three sound nodes whenever most of the chain's processes are gone. `liveness` now applies to such runs.
- `liveness` works out whether a member of the last chain is intact. If so the store must recover, and the operator forces only if three disks may be blank at once. If not, each node must still give its status.

Hunts with forced recovery showed two things that the checks now allow. An interrupted recovery can leave nodes in different lineages until an operator acts again.
And a blank disk may give up its copy for a lineage that an operator is recovering.

## Test
The zoo's `late-batch-is-never-answered`, `lost-session-is-never-answered`, `forced-recovery-keeps-own-log` and `three-wipes-end-all-service`. Hunts of 100 to 200 core-seconds
found the first three; the fourth needs one process to see three wipes, and has a written plan. Three more tests are in `chainkv/sim/tests/checks/firing/liveness.rs`.
A proposer that merely prefers its own log loses nothing, because a member that is ahead refuses to confirm. So that patch also has members cut their logs back.

## Cost
The time limits of `availability` and `efficiency` do not apply to a run once its operator has forced a recovery. Some seeds mean other runs than before.

**Review.** The first of those was partly a bug in the store: [review-100](review-100-interrupted-recovery-halts.md). The second is sound: a disk stops being blank in the batch that holds its START,
so no chain that counted on it has committed. But the excuse also covered the last intact member, and now does not.
