# The slowest requests

**The problem.** A study of aa1cdfea gave two causes for a p99 of 25 ms. The allocator returned freed memory to the kernel on the event loop, after checkpoints. And a commit waits for the slowest of five syncs, each of which appends.

## Purging

The allocator's own delay is now an hour, and a thread forces a purge every four seconds. Five nodes with default settings loaded a million keys, and took 24,000 uniform writes a second for 25 s.
The two builds alternated, three times, on a busy machine. A preloaded library counted `madvise` by thread.

| For each node | Before | After |
|---|--:|--:|
| Purged on the event loop, MB | 378, 344, 360 | 0, 0, 0 |
| Its processor time for that, ms | 77, 73, 76 | 0, 0, 0 |
| Other threads', ms | 0, 0, 0 | 114, 100, 85 |
| One node's peak memory, MiB | 188, 179, 197 | 234, 200, 166 |
| Clients' p99, ms | 88, 62, 102 | 65, 58, 47 |

Trust the counts more than the p99, which was mostly the machine's. A block of over 32 MiB is still purged at once by the thread that frees it.

Never purging is simpler, but cost 65 MiB in the study. [On a quiet machine](twenty-times-memory.md), with checkpoints a quarter of the default, it gave a p99 of 13.6, 10.4 and 14.8 ms, against 10.3, 39.6 and 15.1.
So expect no clear gain there from the thread either, which was not timed on that machine.

## Reusing log segments

This was tried only outside the store. Five threads each wrote 3,000 bytes and synced, a thousand times, on the same busy machine.

| ms | p50 | p99 |
|---|--:|--:|
| Appending | 0.53, 0.52, 0.60 | 5.9, 6.0, 8.8 |
| Overwriting | 0.31, 0.31, 0.29 | 6.6, 4.2, 4.7 |

That saves a quarter of a millisecond of a median of 4 ms, and the p99s overlap. It was not built, because recovery takes any bytes after an older segment's last batch for damage.
A reused file would need a mark at its end, and so a new format for segments.
