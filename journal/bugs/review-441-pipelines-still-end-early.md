# review-441 and review-442: long pipelines still ended early, for a library to send again

Found by the reviewer of review-360 and review-361, whose fix had missed them.

## How it showed
Ten clients each sent an `INCR` and 500 `GET` of a long value over a shared 200 Mbit/s, and several were cut off (review-441).
A pipeline that was being refused was closed while its client was still sending (review-442). In both cases redis-py sent it all again, and reported no error.

## Cause
review-441: unread replies were checked only between batches. A batch that is answered in parts could add 32 MiB.

review-442: the connection was closed two seconds after its refusals first caught up. That took the client to have read, but refusals also catch up when other clients make room.

## Fix
The rest of a batch waits by the same rule as a new one, whether it goes to the tail or through the log. Its timeout begins again when it goes on.

A refused connection is closed only while none of its output is unsent, which shows that the client has read, and after two seconds with no input.
One that stays in use is closed 30 s after it first had no output left, or it would be refused for ever.

## Test
`the_rest_of_a_batch_waits_for_its_client_to_read` and `a_refused_pipeline_is_closed_only_once_it_has_ended`, in `chainkv/fuzz/tests/hostile/unread_replies.rs`, fail without the fix.
Simulated clients read at once, so the zoo has no patch.
On real processes both first cases pass, as do those of review-370, review-372 and review-373.
That of review-312 is at the edge of what fits in memory. Its end was refused in six runs of ten, and in five before this fix, and so was the next command on that connection.

## Cost
While output is short of room, a batch of long reads may wait a tick for each megabyte. A refused connection that is reused at once gets `UNAVAILABLE` for up to 30 s, and not two.

Two [limits](../../docs/chainkv/clients.md#limits) still end a connection, and a library may then repeat its pipeline. Each client may have one part under way, of a megabyte, or four for one `MGET`, and those must fit in half of the room for output.
And a client that reads nothing for 30 s is cut off, even if it is still sending.

**Review.** Both first cases passed. About 2,200 mixed pipelines, read at once, slowly, late or only in part, got 1.2 million replies through 22 kills, pauses and planned stops. No reply was wrong, doubled or out of order, no refused `INCR` counted, and no node panicked.
With `client_bytes` at 8 MiB, six pipelines whose clients sent all before reading were cut off; the five that were timed had met the limit of 30 s. While six other clients left replies unread, 1,000 `GET` of a long value took 13.9 s, and 0.3 s on bba2e3ed.
A planned stop then closed a pipeline of 5,000 with about 2,000 commands unanswered, three times of three, though its client read at once (review-471). bba2e3ed answered them all. No existing test changed.
