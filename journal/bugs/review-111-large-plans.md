# review-111: One user's large plans stalled colleagues' hunts

Found by a review of the fixes that followed the audit.

## How it showed

A build had 336 failing short runs, each with a plan of 1 MB. A colleague's hunt of five seeds had not ended after 100 s. Workers' exchanges timed out,
their leases expired, and the coordinator reached 1,370 MiB.

## Cause

A recheck carried up to 256 plans, whatever their size, and a reply as many rechecks as the worker wanted.

## Fix

A recheck carries 2 MiB of recorded plans, and only those are read from the database. Later hunts go on with the rest. A reply takes no more jobs once it has
16 MiB of them, and the worker is told of the others when it next asks. In the same case the hunt now ends in 1.2 s, and the coordinator peaks at 60 MiB.

## Test

`large_plans_are_rechecked_a_few_at_a_time` and `a_reply_carries_only_so_many_large_rechecks_and_the_next_has_the_rest`, in
`reprise/farm/tests/database/colleagues.rs`.

## Cost

One more query for each campaign whose short runs are rechecked. A finding whose plans average over 8 KiB takes more hunts to be `gone`.

**Review.** Large catalogs in many campaigns stalled the farm too: see [review-153](review-153-history-under-the-lock.md).
