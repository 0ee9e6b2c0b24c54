# What bounds the cost of a seed

**Problem.** After [the first pass](cheaper-seeds.md) a checked seed cost 10 floors, against a bar of 6.
The steps below add up to 9%, but the store, its faults and its checks grew meanwhile, and most of that is gone.
On 240 seeds, `0fb31cb` costs 0.97 of what `94d4e64` did; on a quiet EPYC it is [still 10 floors](../docs/measurements.md#speed), and
no gain can be told from the noise. **The bar is missed.** The steps were measured on a Xeon only.

**Method.** The first pass could not see a difference under 3%. Here each build was tuned afresh, and
the builds took turns, seed by seed, on one core, in processes that lasted. The median of 96 to 192
ratios is then good to 0.3 to 1%, even on a loaded machine, and the outcomes were compared as well.
The machine had no hardware counters, so cache misses are valgrind's.

## Where it goes

A run has about 250,000 events. In three seeds, 38% were clients' arrivals and bytes, 26% the chain's
messages, 12% syncs, and 23% ticks, heartbeats and probes. Each sample of 32 runs was charged to the
innermost of our own frames, inlined or not, so copying counts against whoever asked for it.

| Layer | Before, % | After, % |
|---|--:|--:|
| redb and page checksums | 18.6 | 17.5 |
| Encoding, decoding and checksums of messages and batches | 12.2 | 13.6 |
| Event loop and host calls | 10.7 | 8.5 |
| Clients and their record | 7.3 | 8.0 |
| Checks, apart from the recovery and decoding that they call | 6.9 | 7.5 |
| Gateway and RESP | 6.4 | 7.0 |
| Event queue | 6.3 | 7.1 |
| Commands and the table | 6.0 | 4.5 |
| Protocol | 5.9 | 5.6 |
| Allocator, with its garbage | 5.0 | 4.4 |
| Disk model | 3.9 | 4.0 |
| Log | 3.8 | 5.3 |
| Trace hash | 2.5 | 2.4 |
| Network model | 2.0 | 2.1 |
| Flight recorder | 1.5 | 1.4 |
| Kernel | 1.1 | 1.2 |

The store and its checks grew between the two columns. In a hunt the driver and fresh processes add about 1.5%.

**The code does not fit.** 94% of the instructions lie in 146 KB of code, and the first-level cache holds 32.
Successive events are of different kinds, and each runs once through its own few kilobytes. So a run of 1,150
million instructions missed that cache 20 million times, against 10 million for data. The floor is one small loop.
That is our best explanation of why better instructions gain nothing below; with no counters it is not proved.

## What worked

| Step | Time, against the step before |
|---|--:|
| Batches decoded without copying, the checks' requests filed by index, short keys as one number, no walks through idle lanes and loans, small blocks filled without a call | 0.976 |
| Events made where they are read, aligned keys, entries forwarded without a copy | 0.971 |
| Huge pages for the heap | 0.974 |
| No futile commit when redb is dropped, and overwritten pages kept for undoing instead of copied | 0.981 |

The last row made guided runs, which boot often, 11% cheaper. It is the only one that changes traces,
since redb no longer reads as it closes. The first pass had found no way to skip that commit: redb skips it once
its file has failed, and `check_integrity` is a cheap way to let it find that out. The first pass also saw no gain
from huge pages or from removing stalls; both were below its noise. Huge pages cost a fresh process
3 ms. The farm's sandbox refuses the advice, so its workers go without.

## What did not

None of these was committed.

| Idea | Time |
|---|--:|
| Every atomic made a plain operation, since a run has one thread | 0.986 |
| AVX2 and BMI throughout (`x86-64-v3`) | 0.994 |
| No vectorising | 1.003 |
| A second tuning, with counts taken after inlining | 1.000 |
| The same, with cold code split off and ext-TSP layout | 0.993 |
| One shared copy each of the allocator, the hashes and the host calls, to shrink the hot code | 1.007 |
| A twelfth of the inlining threshold for hot calls | 1.003 |
| Far less inlining and unrolling everywhere | 1.18 |
| Optimising for size | 1.43 |
| Inlining all decoding, to spare a copy of each message | 1.016 |
| A free list for pages | 0.999 |
| Copying pages without `rep movsb` | 1.001 |
| Training on guided runs too: blind, and guided | 1.006, 1.04 |

Locked instructions drew 5% of the samples, but removing them gave under 2%, and the watchdog's
thread would have needed another way to be safe.

A third look came after the disk had left the handlers. The profile was as flat as before, with about 9% in encoding and
7% in checksums and hashes. Two more ideas lost, on three cores with 160 seeds each; a copy of the same build gave 0.998 to 1.003.

| Idea | Time |
|---|--:|
| Varints read and written eight bytes at a time, with no branch on their length | 1.02 to 1.03 |
| That, with the event's path forced inline and short keys compared in halves | 1.03 to 1.05 |

## The toy did not slow down

[The toy benchmark](../docs/peers.md) was recorded at 87 ms, and later at 101. We built it at 16 commits, from just after it was written,
and let them take turns on 30 seeds. Their best runs took 86 to 92 ms, and the last's median ratio to the first was 0.99. Between
`94d4e64` and `c707636` it gained 3.6% in instructions, and took 0.98 of the time.

So the two figures were not of the same thing. A hunt of 20 seeds also starts processes, makes extra runs, fills new memory
with garbage and keeps a record, and the best such hunts gave 99 and 97 ms a run for those two commits. The 87 is near a bare run's time, though how it
was taken was not written down. Forcing the event's path inline gained 1.6% here, and was dropped with the row above. Thin LTO gained nothing, and a tuning 15%.

All of that was on a Xeon, where `c2ff0a3` later took 0.997 of `94d4e64`'s time. On an EPYC its hunts gave 112 ms, although the floor and both peers
are faster there. No older commit was timed on one.

## The largest process

One process in 3.5 million seeds held 139 MiB. Only its size was recorded, so **its seed is not known**; it was none of its campaign's three
failing ones, nor the slowest. In 4,800 more runs the largest process held 73 MiB. Six seeds that raised a process's peak took 38 to 52 MiB alone,
and 13 to 24 more there, in memory that earlier runs had freed. Replacing processes sooner could save that much at most, and was not
done. A hunt now names the seed of its peak.

## What we chose not to build

- **Fewer ticks, heartbeats and probes.** A seed with no load and no faults has 57,000 events and takes
  12.8 ms, against 135. Halving them would gain under 5%, nothing in production, and leave a lease less room for loss.
- **No checks in the second run.** They are about an eighth of a run, so 6% of a seed. But a verdict is not a
  function of the trace hash alone: announced facts are not hashed, and the checks run the store's recovery on copies
  of its disks. A leak in either would go unseen, so the second run would be less strict.
- **Running events of one kind together**, which is what the cache wants. Only events closer than the shortest
  latency could be reordered, and even a burst has few of each kind in that time. Event numbers and causes would no
  longer follow time.

Six floors need two fifths off what is left, and the largest layer is a sixth. We see no way there but a
smaller store or a thinner seed.
