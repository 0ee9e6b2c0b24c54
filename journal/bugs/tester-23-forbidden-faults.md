# tester-23: the shrinker put in kinds of fault that the profile forbids

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

An in-memory system had only pauses in its profile. Its bug's pause was shrunk to a crash, which fails on any build, so `verify` said
`not_fixed` after the real fix.

## Cause

A plan did not say which kinds were allowed. The shrinker tried a crash or a partition in place of almost anything, and `verify` added
pauses.

## Fix

A plan lists, as `forbidden_faults`, those of the six kinds that the driver may add which its profile rules out. The shrinker and `verify`
add none of them.

## Test

`driver/tests/triage/same_bug.rs`: `no_fault_that_the_profile_forbids_is_put_in`, and `cli/tests/driver/triaging.rs`:
`a_plan_says_which_faults_its_profile_forbids`.

## Cost

A new field in plans, left out when it is empty and never sent to a build. An earlier driver or farm refuses a plan that has it, so upgrade
those first. An earlier build's plans forbid nothing.

**Review.** With crashes ruled out by `--profile`, plain and guided hunts gave plans of pauses alone, which passed and verified on the fixed
build. `verify` still stretches an allowed fault beyond the profile's `lasts`, as it means to: a build that survives only pauses of 7 s was
`not_fixed` under a profile of 1.5 s.
