# KT-35: a new check was blamed for the old bug that it showed

Found by the gate's first tests.

## How it showed

A change that added a property, assertion, operation or `buggify!` site got `introduced`.

## Cause

The base's passes were taken as evidence, though it could not have failed.

## Fix, in part

The finding is `undecided`, and says why. Declaring the bug still accepts it. A check that is tightened under its old name shows in no catalog, and is still blamed.
A reworded symptom and a fixed crash stay `undecided`, [as they must](../gate.md#three-wrong-verdicts-for-lack-of-evidence).

## Test

`driver/tests/triage/near_the_plan.rs`: `a_failure_that_the_base_has_no_means_to_show_is_not_blamed`.
