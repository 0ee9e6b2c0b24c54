# review-farm-4: A farm's recheck reported a property that the hunt left out

Found by a review of the fixes that followed the audit.

## How it showed

A recheck failed in a new way, under a property that `--properties` left out. A farm made a finding of that, and failed the hunt.

## Cause

Grouping asks the profile which properties are wanted, and a coordinator groups without the profile.

## Fix

The worker leaves out the plan of such a failure. It is still in the recheck's result, and without a plan it makes no finding.

## Test

`a_recheck_on_a_farm_reports_no_property_that_the_hunt_leaves_out` in `reprise/cli/tests/farm/hunting.rs`.

## Cost

None.

**Review.** With the property left out by `--properties` or by the profile, a farm passed as a local hunt did. A later hunt of that build
with all properties reported the failure on both.
