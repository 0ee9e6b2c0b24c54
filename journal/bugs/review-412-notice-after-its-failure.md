# review-412: A notice that came after its failure broke the campaign

## How it showed

A worker gave a lease up with `owes_failure`, and the replies were lost until the failure had been delivered from the spool. It sent the notice again. The campaign listed the failure,
waited 45 s for it, and ended as broken. Found by the reviewer of review-270's fix, which had caused it.

## Cause

Each notice for a closed lease was noted anew. The failures of a lease that was given up travel apart from the notice, so the two can arrive in either order.

## Fix

The campaign remembers the leases whose last failure has come from a spool (`failures_paid`), and ignores later notices of either kind for them. A delivery that says that more are owed is not the last.
Nor is a failure that was still in an executor's pipe when its lease ended, which now has an update number of its own.

## Test

`a_notice_that_comes_after_its_failure_is_ignored_unless_more_are_owed` in `reprise/farm/tests/database/late_answers.rs`.

## Cost

A new field in a campaign's progress, with one number for each such lease.

**Review.** The original case now ends as complete, with its failure listed once. No fault was found in this fix.
