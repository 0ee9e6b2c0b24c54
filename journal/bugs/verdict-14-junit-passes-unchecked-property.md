# JUnit passed a property that was not checked

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** The reference profile reported only `liveness`, and `unique` had a passed case though it was broken.

**Cause.** As in [verdict-13](verdict-13-reference-profile-ignore.md).

**Fix.** The report and the rechecks ask `Goal::reporting`. Nor has a property held if an ignored violation of it came second in a run.

**Cost.** None.

**Test.** `junit_has_no_case_for_a_property_that_the_reference_profile_leaves_out`, in `reprise/cli/tests/driver/excuses.rs`.
