# tester-7: `verify` said `fixed` of a build that it saw fail in a new way

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

The fix added a panic. `verify` met it among its seeds, printed "Another failure remains", and exited with 0.

## Cause

Among stretched variations and seeds, a failure that differed from the bug was never tried on the old build.

## Fix

Such a failure is set aside only once the old build has shown it: in a variation, in the same plan, or in variations of that plan after
shrinking. If eight of those fail on the new build and pass on the old, the verdict is `not_fixed`. Otherwise it is `inconclusive`.

## Test

`driver/tests/triage/same_bug.rs`: `a_failure_among_the_seeds_is_set_aside_only_if_the_old_build_has_it`.

## Cost

One shrink for each such failure that the old build does not show at once. A bug that the fixed one always hid makes the verdict
`inconclusive`.

**Review.** Fixes that added a violation of another property, another symptom or other wording, or that served nobody, were `not_fixed`. One that read the real clock was `inconclusive`. One that made 3% of seeds depend on an address was `fixed`, since `verify` runs its seeds once; a hunt found it.
