# KT-11: the base's bugs used up the search

Found by `cargo xtask gate`.

## How it showed

Planted bugs passed. In one gate of `lease-wait-by-applied-chain`, the last round's 40 core-seconds made about 310 short runs, and none had that bug's symptom.

## Cause

Each failure is confirmed by further runs, and those were charged to the budget. Over a quarter of the short runs failed for the base's bugs.
Reading showed two ways for a bug that was met to pass, too. Runs that the edit left alone were evidence for it, and a fragile plan gave way to one with more faults, which could fail for an old bug.

## Fix, in part

Confirming is outside a gate's budget. Runs that are the same on both builds count for nothing, and no plan with more faults stands in. A search can still miss a bug, as any hunt can, and `--seconds` still includes the confirming.
Before the change to the budget, a gate of `snapshot-rename-unsynced` made 555 short runs and did not meet it. It was not run again.

## Test

`cli/tests/driver/gate.rs`: `confirming_a_failure_uses_none_of_a_changes_budget`. `driver/tests/triage/near_the_plan.rs`: `a_rare_new_bug_is_not_cleared_by_the_runs_that_its_edit_leaves_alone`.
