# A bug of one seed in millions

**Problem.** The goal is to find, within a core-hour, a bug that shows in one blind seed of ten million. No rate that low can be measured directly: ten failures would cost 28,000 core-hours.
The zoo's rarest bugs have only bounds, such as none in 300,000 seeds, and the search [was designed with those in view](divided-clusters.md).

**Method.** Three mistakes were written from the store's code. A build with none of them counted how often each would have reached each of its stages, over 100,000 reference seeds of `042ce154`.
[The counters](one-seed-in-millions.stages.diff) are statistics and not probes, since a new probe would be a new target for faults. The candidate whose rate was nearest to the goal was kept, before any was hunted.
Its author had read the search's journal and the driver's part of it, but not the specialists.

| Candidate | Stages | Seeds for one failure |
|---|---|--:|
| Logs compare epochs by their counters alone, as Raft does terms | 17 of 74,167 cuts of a log were between such epochs | 6,000 |
| Only the offer of a snapshot is compared so | 182 offers met a longer stale log, times that share, if each such offer fails | 2,400,000 |
| **`older-log-keeps-void-batches`** | below | 3,700,000 |

A boot reads the last 16 log files, and joins the older ones on later. The mistake assumes that those end where the newer begin.

| Stage | Measured | Rate so far, for each seed |
|---|---|--:|
| A boot joins older files on | 84,629 times in 100,000 seeds | 0.85 |
| The first of the newer files begins by cutting the log back, past the start of a batch | 19 of those 84,629 | 1.9 × 10⁻⁴ |
| A peer copies across the joint, before it is trimmed | 203 of all 84,629 joints, and none of the 19 | 4.6 × 10⁻⁷ |
| It is lent a void batch, and a check fails | 49 of 82 written plans that got so far, with random load and luck | **2.7 × 10⁻⁷** |

**So the rate is about one seed in four million, and not ten.** The count of 19 alone allows 2.4 to 6.1 million. The third stage is taken to be independent of the second, which was not measured,
and the fourth is from plans and not from seeds. All 49 failures were of `agreement`.

**A wrong guess.** After 600 seeds, the second stage was put at 10⁻⁵ a seed, from the share of all log files that begin with such a cut. It is twenty times that.
A product of separate rates can be that far out, and the third stage is such a product too.

**Its plan** fails under 11 of 16 lucks with the patch, and under none without. With only clients' checks, the same 11 fail `liveness`.

**The first hunt missed it.** On `036e4825`, with eight cores and only `agreement`, `linearizability`, `durability` and `money`, it made 209,819 short runs in 5,136 core-seconds, and then stopped at a failure that the clean store has too.

## Where the search loses it

The same counters, over 601 core-seconds of `hunt --guided` on `42e30f8c`, which made 19,471 short runs:

| Stage | Short runs | Reference seeds |
|---|--:|--:|
| Boots that join older files on, for a core-second | 0.66 (394) | 0.82 |
| Files that begin by cutting past a batch | 1.0 × 10⁻⁴ of all (107) | 2.2 × 10⁻⁴ of those at a joint (19) |
| Joints that a peer copies across | 3.3% (13) | 0.24% (203) |
| **Core-hours for a find, by the product** | **210** | **1,050** |

So the search gains only at the third stage, and **five trials of a few core-hours should all miss.** [They did](the-large-runs.md). It loses the bug between the first two. Each is common enough alone, but the boot must come exactly 16 files after the cut.
No probe, message or margin marks a cut that begins a file, or the count of files since, so no run looks nearer than another.

Nothing was changed for it. A specialist that restarts a node at every new file after a rare probe would pass through the 16th, but it would have been made for this one bug, and measured on no other.
