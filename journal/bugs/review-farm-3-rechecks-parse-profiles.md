# review-farm-3: A deeply nested profile killed a coordinator again

Found by a review of the fixes that followed the audit.

## How it showed

The profile of security-2 overflowed a coordinator's stack when it was submitted with rechecks on, as they are by default.

## Cause

The fix of FARM-12 parsed the submitter's profile, and those of colleagues' findings, to see which were alike. The test of security-2 had rechecks off.

## Fix

A submission carries its profile's digest, which is stored with the campaign, and digests are compared. Without one, the text is hashed.

## Test

`a_profile_is_not_parsed_to_choose_rechecks` in `reprise/farm/tests/database/limits.rs`, which aborts without the fix.

## Cost

Layout 8 has one more column. A finding that layout 7 recorded under a profile is rechecked only for its owner. The farm believes the digest.

**Review.** A colleague submitted profiles of 3,000 to 6,000 nested arrays, inline tables and dotted keys, while the farm held a finding to
recheck. The coordinator kept serving, and a later hunt ended.
