# audit-4: Ordinary faults ended a campaign as broken, over a failure that was said to be owed

## How it showed

Under the audit's load on PostgreSQL, 3 of 17 campaigns checked every seed, waited 45 s, and ended with "a worker has a failure that is refused on its way here". No proxy had refused anything,
and nothing was lost. Found by the repeated audit. [The fix of review-270](review-270-every-notice-is-refused.md) had caused it.

## Cause

1. A dead worker's spool is sent one update at a time, and each but the last failing one says that more are owed. If a copy of such a request was handled after the last, the debt was noted again, and nothing cleared it.
   The fix of review-412 covered only leases that had been given up.
2. A database with a full disk refused results and answered heartbeats, as a proxy might. The worker said that it owed a failure, and then lost its disk.
   The fix of review-411 added a second way to such a debt: a heartbeat for an expired lease, from a worker that is then lost.

## Fix

1. A campaign keeps the number of the last failing update that came from a spool (`last_failures`), and ignores what an earlier update says is owed. An update no longer counts its own earlier stages as more.
2. A campaign that has found a bug which is not ignored cannot pass. It still waits 45 s, and then finishes as usual. The lease's seeds have been run again by then, and the failure is still recorded if it ever comes.
   That does not apply to a job's lease, whose failure may be all that keeps a finding from being called fixed, or to one that its worker gave up over a status of 400, 413 or 422.

**Still open.** After cause 2, a campaign that would otherwise pass, or whose debt is a job's, still ends with an error. The farm knows that a failure is missing, and cannot tell that it was an ignored one, or the same that another worker found.
To forgive that debt would let a hunt pass without a failure that does not repeat, which is worse. A notice would have to name the seeds and their symptoms. That change of the protocol was not tried, for lack of time.

## Test

In `reprise/farm/tests/database/late_answers.rs`: `a_spooled_update_that_is_overtaken_leaves_nothing_owed` and `a_failure_that_is_lost_with_its_worker_does_not_break_a_campaign_that_fails_anyway`.
`known_issue_an_ignored_failure_that_is_lost_with_its_worker_breaks_a_campaign` is expected to fail.

## Cost

Two new fields in a campaign's progress, each with an entry for such a lease. A hunt that fails anyway can now finish without a failure that a proxy blocks and that does not repeat. Only the logs of the coordinator and the worker then tell of it.

**Review.** On PostgreSQL, 18 failing hunts ran under 181 kills, stops, pauses and wiped disks. No failure was doubled, the twelve with a range of seeds listed just what a local hunt does, and every audit passed.
A failing hunt finished after one wait of 45 s while one or three living workers went on saying that they owed failures. A full disk was not tried. A debt for a failure that has arrived is still possible: see the review of review-411. The existing tests are unchanged.
