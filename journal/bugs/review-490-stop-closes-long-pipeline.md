# review-490: while others leave replies unread, a planned stop can still close a pipeline with commands unanswered

Since fixed: see [how a connection ends](../ending-a-connection.md). As it was recorded: no data is lost, and no answer is wrong, but a library may repeat the pipeline, with the writes in it that were answered.

## How it showed
Found by the reviewer of review-471, at 7f09209b. Six clients left 300 long replies unread. A seventh sent an `INCR`, 3,000 `GET` of 60 KB and 50 `SET` of 60 KB, and read at once.
After SIGTERM its connection was closed with 33 commands unanswered. With 10,000 `PING` in place of the writes, 7,479 were. Each repeated in every run, at least twice.
With three idle clients every command has a reply, and on bba2e3ed it has with six.

## Cause
The slowness of [review-471](review-471-stop-leaves-commands-unanswered.md) keeps the pipeline from ending within the stop's 9 s. From the source, `fail_all` in `gateway/stop.rs` then misses two kinds of command.
The node reads only 1 MiB ahead, and what lies beyond is never read. And commands that need no chain end a connection's turn after 32 KiB, but the connection is closed before its next turn.

## Fix
None was tried: it was found after the round's last change of code. Ending that slowness would let these pipelines finish in time, as they do on bba2e3ed.

## Test
`tests/audit/run review-490`, which is expected to fail.

## Cost
No code changed.
