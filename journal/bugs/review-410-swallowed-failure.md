# review-410: A hunt passed while the requests with a failure got no answer

## How it showed

A proxy swallowed the requests that carried a failure, and let all others through. With four coordinators, or a lease life of 5 s, the lease expired, another worker passed the seed,
and the hunt exited with 0. Found by the reviewer of review-270's fix.

## Cause

The heartbeat that keeps such a lease open was sent only once the request had failed, and a request waits 6 s for each coordinator in turn.

## Fix

While any request waits, a worker sends a heartbeat each second for the leases that have unacknowledged failures (`with_heartbeats` in `worker/reminder.rs`).
If the lease expires even so, [the next heartbeat](review-411-heartbeat-hid-a-silent-lease.md) makes the campaign wait.

## Test

`heartbeats_do_not_wait_for_a_request_that_gets_no_answer` in `reprise/cli/tests/farm/blocked.rs`.

## Cost

One small request a second from a worker that holds a failure and is kept waiting. An answer is acted on only when the heartbeat under way has ended.
Such a hunt is slow to end with its error: six rounds of 6 s for each coordinator, and then 45 s.

**Review.** The original case no longer passed: the hunt was still waiting after 150 s. The fix misses the spool of a worker that was restarted, which is sent with no such heartbeats.
With a lease life of 5 s and two coordinators that hunt passed, with its warning. With the default life, and two or four, it did not. That is review-486, which bba2e3ed has too. The changes to existing tests weaken nothing.
