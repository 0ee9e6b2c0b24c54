# Cheaper seeds

**Problem.** A checked reference seed cost 14 to 18 times the floor. The bar is 6, and the goal 4.
**Both were missed**; [the measurements](../docs/measurements.md#speed) have the figures.

**Method.** The same 24 plans were run after each step, and had to give the same trace hashes and
statistics as before. They always did, so no step changed what a seed does. Costs are instructions
for one plan of 233,000 events, by callgrind, and CPU for two runs of each of twelve plans, the best
of nine tries, on a heavily loaded Xeon. Differences in time under 3% are noise.

| Step, each on top of the last | Millions of instructions | ms |
|---|--:|--:|
| Before | 1,179 | 380 |
| [Tuning](tuning.md), with fat LTO | | 300 |
| Thin LTO instead; our own codec, vectors for `Bytes`, a queue for early entries, a disk version that spares the durability check its reads, and one `format!` off the path of every lease read (`be39d80`, `f9522f5`) | 789 | 265 |
| A timing wheel, prefetching, room reserved for the history, statistics counted as they come (`e71d819`) | | 264 |
| The gateway's metrics, memory budget and transactions, which arrived meanwhile | 764 | 266 |
| No lock on the simulated disk, short keys inside the table (`2c4c9d9`) | | 261 |
| Four codegen units, for the sake of rebuilds | | 269 |
| Sorted lists for the checks' rising keys (`4da97df`) | 769 | 259 |
| Fewer copies in the queue and the decoder (`ccec8c1`) | 756 | no change |

Without the tuning, the last row takes 961 million instructions. So the source and the compiler
each gave about a fifth.

**The codec.** Encoding and decoding were a fifth of a tuned run, and about an eighth afterwards. Postcard
writes each varint to the stack and copies it out, and serde passes large values up through several
visitors. A faster library would have changed the bytes, and with them the disk format, every file's
size and so every seed. A macro and two traits write the same bytes. The price is some 280 lines of
our own, and a `layout!` line for each type.

**The wrong guess.** The hottest instructions were wide loads straight after narrow stores, and
loads that missed the cache, each 0.5 to 2% of the samples. We removed many, and expected over 20%.
The last five rows are what came of it. Time has followed the count of instructions, at about six
billion a second; the processor was evidently hiding those stalls behind others. The wheel executes
as many instructions as the heap and list that it replaced. It stays because its cost does not grow
with a burst, but we could not measure a gain.

**Tried, with no gain.** None of these was committed.

| Idea | With | Without |
|---|--:|--:|
| Huge pages for the heap, on a quiet EPYC: one core, and all 32 | 368, 483 ms | 347, 508 ms |
| Free lists for blocks up to a page | 276 ms | 259 ms |
| Vector instructions chosen at run time, for the trace's and pages' hashes (with the last row above) | 267 ms | 265 ms |
| Copying small structures in eight-byte words | 295 ms | 288 ms |
| A wider search by LLVM for blocked store forwarding | 288 ms | 288 ms |
| Splitting off cold code, and ext-TSP layout | 288 ms | 288 ms |
| An eighth of the inlining threshold for hot calls | 265 ms | 261 ms |
| `relocation-model=pie`, for direct calls | 286 ms | 288 ms |
| No overflow checks, only to learn their cost | 747 million | 756 million |

**Not the problem.** Over 1,500 seeds the driver took 0.3% of the CPU, the kernel 1.4%, and
fresh processes for the sampled reruns 0.7%.

**What is left** is flat. No line of ours has over 1.5% of the instructions. By time, the store's
handlers are 47% with the host calls that they make, clients and their checks 16%, checkpoints 10%,
the queue 7% and the final checks 4%. Six floors on the EPYC would need some 420 million
instructions, or 1,800 an event. We see no way there that keeps the seed, both runs and a
readable store. [A second pass](what-bounds-a-seed.md), with finer measurements, corrects some of this.
