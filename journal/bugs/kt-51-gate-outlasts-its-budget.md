# KT-51: the gate far outlasts its budget

Found by `cargo xtask gate`.

## How it showed

Up to 2,354 core-seconds for a budget of 40.

## Cause

Limits count events, and not the checking of histories. Most duels take 1 to 30 core-seconds, but a few take hundreds. Studying one inherited bug took 203, for 213 runs. The search for a twin takes about 100 for each symptom.

## Fix, in part

The study ends after 30 core-seconds, and the bug is then told by its wording and faults.

## What remains

The rest decides verdicts. A limit on its CPU time would make those depend on the machine, so a run must first report the steps that its checks took. The gate cannot be resumed.

## Test

`driver/tests/triage/origin.rs`: `an_inherited_bug_that_is_too_dear_to_study_is_still_told_by_its_wording_and_faults`. `driver/tests/triage/near_the_plan.rs`: `known_issue_a_comparison_ends_within_ten_core_minutes_though_its_checks_are_slow`.
