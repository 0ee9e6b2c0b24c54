# protocol-5: log files used up all file descriptors

Found by the audit of 3b9bb35, in its review of the protocol.

## How it showed
With `segment_bytes = 32768` and a limit of 4,096 descriptors, all five nodes exited after 134 MB of writes, and again at every restart.

## Cause
Every retained log file stayed open.

## Fix
Only the last one does. An IO task that reads the log for a peer opens one file at a time. If that file has been trimmed meanwhile, the peer
gets no answer and asks again; if it should still be there, that is damage. Trimming also added up all files' sizes for each file that it removed, and now keeps a total.

## Test
`only_the_last_log_file_stays_open`, in `chainkv/server/tests/processes/open_files.rs`. The simulator has no limit on descriptors, so the zoo has no patch.

## Cost
One `open` for each file that a chunk of log is read from.

**Review.** Nodes with a limit of 300 descriptors and `segment_bytes = 2000` kept running under a flood of connections. The fix made room for more log files than a backup's manifest could list:
see [review-storage-1](review-storage-1-long-manifest.md).
