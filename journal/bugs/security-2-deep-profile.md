# security-2: A deeply nested profile killed every coordinator

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A profile of 12 KB was stored, and each coordinator overflowed its stack when a worker asked for that campaign's seeds.

## Cause

A coordinator parsed and printed the profile for every lease, to work out the name of its corpus.

## Fix

The submission carries that name, and a coordinator never parses a profile.

## Test

`a_profile_is_never_parsed` in `reprise/farm/tests/database`, which aborts on 3b9bb35.

## Cost

A campaign with a profile shares no corpus if it was submitted by, or to, the earlier version.

**Review.** The same profile still killed a coordinator if its submission asked for rechecks; see review-farm-3.
