# review-270: A hunt passed while a proxy refused a failure and every notice of it

## How it showed

A proxy refused a failure that does not repeat, and also every request with `owes_failure`. Another worker passed the seed, and the hunt exited with 0. Once the proxy let
requests through, the failure was recorded once. Found by the reviewer of review-155's fix.

The fix's author found three more ways to the same pass:

- The proxy answered with any status but 400, 413 or 422, or hung up. The worker only tried again, and after a 403 it exited.
- The lease had expired before the notice came, so the notice was ignored.
- The failure was in a dead worker's spool. The worker that delivered it sent no notice, and could even end the lease in the refused update's place.

## Cause

A worker's heartbeat travels with its results. While those were blocked, nothing renewed the lease, so a living worker looked like a dead one.
[The fix of review-155](review-155-refused-failure.md) covered three statuses, with a notice that was itself an update of an open lease.

## Fix

Each failed request of a worker that holds a failure is followed by a plain heartbeat for that lease (`worker/reminder.rs`). A proxy cannot tell it from any other, and no campaign finishes
with a lease open. That alone prevents the pass. So that the hunt also ends, the sixth such heartbeat in a row names the lease in a new field, `owing`.
The farm closes the lease, and the campaign waits for the failure as in review-155. If that request is refused too, plain heartbeats go on, and the hunt waits.

Either notice now counts for a closed lease. A dead worker's spool is treated in the same way.

What is left is [review-farm-9](review-farm-9-failure-after-the-exit.md): nothing at all arrives until the lease has expired, and the campaign finishes before a notice does.

## Test

`reprise/cli/tests/farm/blocked.rs`, `a_failure_can_be_owed_under_a_lease_that_has_expired` in `reprise/farm/tests/database/late_answers.rs`, and a unit test in `worker/lease_table.rs`.
The fix's author, who had not written the reproduction, read it and saw it fail on bba2e3ed. It holds with the fix, and is deleted.

## Cost

Exchanges have a new field, `owing`, which an older coordinator ignores. In an outage, a worker that holds a failure makes twice as many requests.
A notice that came after its failure ended the campaign with an error, until [review-412](review-412-notice-after-its-failure.md) was fixed.

**Review.** Clean, failing and guided hunts ran side by side, on SQLite and PostgreSQL, while workers and coordinators were killed, stopped and paused, and requests were lost, held and repeated.
In 157 hunts with 171 faults, each clean one passed and each failing one listed just what a local hunt does. A proxy that hangs up on a failure gave an error and no pass. Three faults were found.
If the request gets no answer at all, the heartbeat comes only after 6 s for each coordinator, so with four of them, or a short life of a lease, the hunt still passed (review-410).
A heartbeat for an expired lease took away the warning and `silent_leases` (review-411). A notice that was sent again after its failure had arrived ended the campaign as broken, which is new (review-412).
The changed test of review-farm-9 only gained an assertion. The acceptance tests' judge took a heartbeat's answer for that of a short run, and wrongly reported one as lost when the worker died just after it.
Now a request with no results that still holds that lease covers nothing, and every other answer covers as before. The reviewer made that change, with a unit test in `history.rs`.

**Review.** The acceptance judge's change was read by someone who did not write it. It no longer takes the answer to a request with no results, which still holds the lease, for an answer to a failing short run. Such a request carries no failure, so the old judge was wrong. A worker that drops the failure is still caught at its next report, or when it lets the lease go.

The judge does not know that `owing` closes a lease early, and would take a result that is sent just after that for a recorded one. That is left, after reading the code: it takes five failed requests in a row,
each followed by an answered heartbeat, or a refusal of a dead worker's failure. The acceptance tests' proxy refuses nothing, and their faults strike heartbeats and results alike.
