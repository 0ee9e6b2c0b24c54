# FARM-18, security-5: One refusal made a worker delete its unsent failures

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A request was cut short, or one user's build claimed days of CPU time. The coordinator answered 400, and the worker forgot every user's
leases and emptied its spool.

## Cause

A broken connection was called a malformed request. Updates were merged into one that was out of bounds. A worker took any such answer as a
reason to drop everything.

## Fix

A request that is cut short gets 408. Updates are merged only within the bounds. After a refusal they are sent one at a time; one that is
refused twice by itself ends only its own lease, and its failures are set aside in the spool and sent again until they are taken.

## Test

`failures_that_are_refused_are_kept_until_they_are_taken` and `a_request_that_is_cut_short_is_not_called_malformed` in
`reprise/cli/tests/farm`. `updates_are_not_merged_into_one_that_the_farm_would_refuse` in `worker/lease_table.rs`.

## Cost

After a refusal, a worker's backlog takes one request for each update.

**Review.** A proxy answered 400 to every request for 12 s of a hunt of 600 seeds. It still had the failures of a local hunt, and no other.

**Review.** Eleven answers in a row with nine different statuses, one a 200 with no reply in it, lost no failure. The hunt did not wait for it: see [review-155](review-155-refused-failure.md).
