# review-370: a client that read slowly was taken for stuck, and refused

Found by the reviewer of review-312, whose fix caused it.

## How it showed
A client sent a long pipeline from one thread, and read 500 KB of replies a second in another. Of 4,500 commands, 1,701 got `UNAVAILABLE`.

## Cause
A client counted as stuck once its unsent output had not changed for a second. But the kernel reports room only when a third of its 4 MB buffer is free.

## Fix
When the node asks about output that has not moved for 100 ms, the host tries to send it. Commands are dropped only after three seconds without progress, and not one,
since the client's TCP also opens its window in steps.

## Test
`a_client_that_reads_slowly_is_slowed_and_not_refused` in `chainkv/server/tests/processes/pipelines.rs` failed without the fix. The first case passes at 500 and at 150 KB a second.

## Cost
A pipeline that does not fit in memory waits two seconds longer for its refusals. A client whose window stays shut for three seconds still looks like one that does not read.

**Review.** The original case gets all 4,500 answers. No half-closed pipeline whose client paused for 1.5 s was refused, and clients that never read lost their sockets after 30 s. No existing test changed.
