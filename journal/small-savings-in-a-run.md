# Small savings in a run

A profile of 30 seeds and 700 short runs of the store is flat. Copying memory takes 9% of a seed and 16% of a short run, but no caller has over 3.2% of that, and no other function has over 5%.

These changes keep every trace's hash. The two builds took turns on the same work, on a busy machine, with counts that were stale for both.

- The scrub takes its next tables from a heap, and ranks them without formatting their names.
- The disk model counts its used room as files change, and no longer adds all of them up at each question.
- `INFO` joins its lines without formatting them again.

| | Before | After | Gain |
|---|--:|--:|--:|
| Mean of 40 seeds, ms | 490 | 439 | 1.12 |
| The slowest of them, ms | 1,485 | 962 | |
| Mean of 700 short runs, ms | 30.5 | 29.8 | 1.03 |
| Their 99th percentile, ms | 282 | 173 | |

The median gains nothing. What is saved is the tail, where a run has many tables.

## Not built

- **Boxing the status in a heartbeat.** Moving messages takes about 4% of a seed, and a box would give some of that back in allocation.
- **Jobs as coroutines.** A spike gained 1.09 on seeds and 0.98 on short runs. It aliased the world's state, and a job that waits for the disk while it holds a lock would deadlock a correct system. The restarts therefore remain, and so does the rare run of over two seconds.
