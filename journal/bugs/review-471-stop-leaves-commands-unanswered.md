# review-471: while others left replies unread, a planned stop closed a pipeline with commands unanswered

What this entry leaves open has since been fixed: see [how a connection ends](../ending-a-connection.md).

## How it showed
Found by the reviewer of review-441. The fixes of that and of review-360 caused it. Six clients left 300 long replies unread. A seventh sent an `INCR` and 5,000 `GET` of 60 KB, and read at once.
After SIGTERM its connection was closed with about 2,000 commands unanswered, so a library would have repeated the `INCR`. With no stop, 1,000 such `GET` took 13.9 s, and 0.3 s on bba2e3ed.

## Cause
While the host is short of room for output, a connection's commands wait behind 64 KiB of unsent replies. The errors at the end of a stop passed that limit, so the commands behind them were never taken.
Nor was a batch failed that had been paused for the same reason.

The slowness has another cause. `pause_if_clogged` counts the part of a batch that has just been written, before the host could send it, and only a tick ends the pause. That is a megabyte in each tick, or 4 MB/s.

## Fix
Once a stop is out of time, the limit is the usual 16 MiB, and paused batches are failed with the rest (`gateway/stop.rs`).

No fix of the slowness was tried, for lack of time. It needs the host to tell the node when a connection's output has been sent.
The pause stays, since without it clients are cut off and their pipelines repeated ([review-441](review-441-pipelines-still-end-early.md)), which is worse.

## Test
Both are in `chainkv/fuzz/tests/hostile/unread_replies.rs`. Without the fix, `a_planned_stop_answers_every_command_though_others_leave_replies_unread` gets 2,562 replies to 5,002 commands.
`a_fast_reader_is_not_slowed_by_others_that_leave_replies_unread` is expected to fail. Simulated clients read at once, so the zoo has no patch.
On real processes the first case now has a reply to every command, three times of three.

## Cost
The last errors of a stop may use up the room for output, and the client with most unread is then cut off, a tick before the process ends.
As before, commands that wait behind 16 MiB of unread replies at that time get no answer.

**Review.** The original script holds. Pipelines that mix long reads with `INCR`, `PING`, transactions or 30,000 short reads had a reply to every command, and each counter matched its acknowledged writes.
With 500 more clients that read nothing, the node still exited within 10 s. But a pipeline that goes on with over 1 MiB of writes, or thousands of `PING`, is still closed with commands unanswered,
where bba2e3ed answers all ([review-490](review-490-stop-closes-long-pipeline.md), open).
