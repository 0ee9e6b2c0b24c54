# review-152: One user's requests filled a coordinator's queues and memory

Found by a review of the fixes that followed the audit.

## How it showed

One user kept 1,500 requests open for the copy of a campaign with 200 large findings. A colleague's hunt of 20 seeds had not ended after 60 s.
Twenty requests at once for the results of 700 such findings took the coordinator to 3,496 MiB; its limit in the Kubernetes recipe is 1 GiB.

## Cause

Calls to the database queued in order of arrival, whoever made them. Results counted as small reads, of which 16 ran at once, and answers were encoded outside any queue.

## Fix

Each user holds or waits for one place in a queue, or six for small reads, and the rest wait outside it. Results and the dashboard's pages have a queue of three places.
An answer is encoded while it has its place. In the same two cases the hunt now takes 1.9 s, and the coordinator peaks at 789 MiB.

## Test

`one_users_slow_requests_take_one_place_in_a_queue_and_others_are_served_meanwhile` in `reprise/farm/tests/coordinator.rs`.

## Cost

Hunts that share a token's name upload and copy one at a time at each coordinator.

**Review.** Several users together still took more than 1 GiB: see [review-232](review-232-large-answers-together.md).
