# The opening of a wide hunt

**Problem.** From 32 cores to 256, the wait for a first finding fell at [37% of linear](rehearsing-the-large-runs.md). The farm's delays were a second, and its cores were busy, so the search itself lost the rest.

**Cause.** On 1,000 cores, a bug of 5,000 core-seconds gives each process about 150 short runs of chainkv. Two rules that suit one core took most of those from the specialists.

1. In its first 200 runs, a process gave half its steps to blind mutations of any plan, once the corpus had 200. That was meant for a process that inherits a corpus, but many cores fill an empty one in a second.
2. Random plans had half of all turns after 30 runs, and fewer later. That finds shallow bugs soonest, but every process did it again.

**Method.** One machine can show this, since only the length of a process's life matters: `hunt --guided --jobs 48 --budget 240` on seven busy cores gives each process five seconds.
The build had nine planted bugs of the zoo and the tuning set, and reported every check of safety, so no leads were followed. A cell is failures for 1,000 core-seconds in each hunt. One symptom that fails a fifth of all runs is left out.

| Hunt | Each | All | Failures | Against long lives |
|---|--:|--:|--:|--:|
| Two processes of 180 s | 177, 246 | 212 | 153 | |
| 48 of 5 s | 80, 105, 57 | 81 | 61 | 38% |
| With the first rule only for an inherited corpus | 135, 88, 127 | 116 | 87 | 55% |
| And with hardly any early random turns | 165, 124, 117 | 135 | 103 | 64% |

The counts leave each figure uncertain by 8 to 13%, so the second change's gain alone is within the noise.

**Choice.** Both. The driver now tells a process how many plans the hunt has added since it began, and the random turns fade by that count or by its own runs, whichever is more.
So a hunt on one core keeps its random opening. The table's last row used a switch instead, and the final form was not measured alone.
[The large runs](the-large-runs.md) had it, and scaled better than the rehearsal. But their dear bug was Raft's, whose runs are so short that the opening matters less.

**What is left.** A process still learns cues and crash points for itself, and one that finds a lead follows it alone, which takes seconds however many cores there are.
