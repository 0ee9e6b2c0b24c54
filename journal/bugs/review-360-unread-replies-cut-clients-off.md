# review-360 and review-361: long pipelines were still cut off, for a library to send again

Found by a review of the fixes that followed the audit.

A tester of the store's clients suspected review-360 from the source. The fix's author confirmed it, and found review-361 with the same test.
The reviewer of review-312 found both independently, with redis-py: review-360 as review-372, and review-361 as review-373.

## How it showed
Twelve clients each sent 27 MB of `ECHO` before they read. Several were reset, and lost the replies to commands that had been executed (review-360).
Once that was fixed, most lacked the last 15 to 40 of their 450 replies (review-361). In both cases redis-py would send the whole pipeline again.

## Cause
review-360: each client could leave 16 MiB unread, but all together only 128 MiB, whatever `client_bytes` was. Beyond that the host cut one off.

review-361: the connection was closed as soon as every dropped command had been refused, though the end of the pipeline was still in the kernel's buffers.

## Fix
Once half of the room for output is used, a client's commands wait at 64 KiB of unread replies. The room rises with `client_bytes`.
A connection goes on refusing for two seconds after its refusals have caught up.

## Test
`many_clients_that_have_yet_to_read_are_held_up_and_not_cut_off` in `chainkv/server/tests/processes/pipelines.rs` failed without either fix. Simulated clients read at once, so the zoo has no patch.

## Cost
While output is short of room, pipelines with long replies may wait for a tick. A connection that is reused within those two seconds gets `UNAVAILABLE`.
Replies that are already under way cannot wait, so very many clients that each ask for a megabyte and do not read can still get one cut off.

**Review.** The case of review-372 passes, but both bugs remained on other paths. The rest of a batch of reads did not wait for a client with unread replies, so ten clients that each read 500 long values over a shared 200 Mbit/s were cut off (review-441, also in bba2e3ed).
And when other clients made room, a pipeline's refusals caught up while it was still being sent, and it was closed two seconds later (review-442). In both, redis-py repeated an `INCR`. [Both have since been fixed](review-441-pipelines-still-end-early.md), and the two seconds are now counted otherwise. No existing test changed.
