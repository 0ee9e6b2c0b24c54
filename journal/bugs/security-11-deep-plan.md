# security-11: One deeply nested plan added minutes to every later hunt

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A finding had a target with 120 levels of `all_but`. Workers could not read the replies that carried its recheck, so each later hunt waited for leases to expire.

## Cause

JSON is read to a depth of 128. The plan fitted on its way in, but not inside a reply.

## Fix

The farm's bounds refuse any plan, shrunk plan or recheck that is nested over 100 levels deep, whatever its fields. The failure is still recorded, without
that plan. A finding that an earlier version stored, and that is too deep to send or to read, has its recheck given up at once.

## Test

`a_deeply_nested_plan_is_refused_and_one_on_record_is_not_sent` in `reprise/farm/tests/database/colleagues.rs`.

## Cost

One more pass over the JSON that is checked.

**Review.** Plans that were large instead of deep stalled a colleague's hunt too: see [review-111](review-111-large-plans.md).
