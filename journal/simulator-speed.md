# What an event costs

**Problem.** A chainkv run is about 300,000 events. The aim was 100 ns of simulator for each.

All timings were taken while other work filled the machine (a load of 30 on 32 cores, with the
[floor](../docs/measurements.md#speed) at 38 ms against 27 ms earlier), so shares are more telling than times.

**Where it stands.** A system that does next to nothing, in chainkv's pattern of messages, writes
and syncs, runs at 119 ns an event, hashing and disk included (best of 120 runs). Under chainkv the
simulator's own functions take 17% of the time. The rest is the store, the checks and the allocator.

**The event queue.** Keys are 128-bit integers, and payload buffers are reused.

| Queue | Empty system, best ns an event | Queue and loop, share of a chainkv run |
|---|--:|--:|
| One binary heap (`efaa19a`) | 114 to 120 | 6.1% |
| Sorted list of up to 256, then a heap | 127 | 5.2% |
| Sorted list of up to 16, then a heap | 119 | 5.3% |

The guess was that the long list would win everywhere, as it does in a bare event loop with few
events pending. Bursts leave hundreds pending, and it loses there. The short list is near the best
of both, and was kept, though the whole choice is worth under 1% of a run. A timing wheel [came later](cheaper-seeds.md).

**The disk.** The obvious model keeps a cached and a durable image and a list of pending writes:
three copies of each byte. This one keeps only the cached image, with an undo record for each
unsynced change, so an append is one copy and a sync is none. The obvious model was not built or
timed; a test keeps two plain copies beside the real thing and compares them after every step.
Reads are hashed by place and length only, because their bytes were hashed when written.

**What the profile found.** The directory looked up inodes by scanning its names, which was
harmless until seeds with 4 KiB log segments made many files: 2% of all time, and more in the
slowest seeds. It now keeps a map each way. What is left is flat; no function of the simulator has
over 3.2%.

**Leads outside the simulator**, in instructions over three seeds: mimalloc saves 7% but raises
peak memory from 40 to 100 MB, and fat LTO saves 6% but more than doubles the build.
