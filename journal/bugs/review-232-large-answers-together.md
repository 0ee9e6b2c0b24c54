# review-232: Several users' large answers took a coordinator over its memory

Found by a review of the fixes that followed the audit.

## How it showed

Six users fetched the results (174 MiB) and the copy of one campaign at once. The coordinator peaked at 1,489 MiB; its limit in the Kubernetes recipe is 1 GiB.

## Cause

Six such answers could be made at once. And the allocator keeps what a thread has freed for that thread, so making them one at a time on any thread still took 1,304 MiB.

## Fix

A coordinator first asks the database how much an answer would read. Results, copies, dashboard pages and pages of plans of over 4 MiB are made one at a time, on one thread.
The same case peaks at 473 MiB.

## Test

`large_answers_are_made_one_at_a_time_and_small_ones_do_not_wait_for_them` in `reprise/farm/tests/coordinator.rs`. It does not measure memory.

## Cost

One more query for each such request, and users take turns at large answers. As before, a connection is closed if unread answers pass 256 MiB, which befell 2 of those 24 requests.
