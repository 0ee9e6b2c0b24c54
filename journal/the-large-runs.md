# The large runs

## The questions, written before the cluster was started

[The rehearsals](rehearsing-the-large-runs.md) on 32 and 256 cores left four questions that only about 1,000 real cores can answer.

1. From 32 cores to 200 and 1,000, does the wait for a first finding fall at 80% of linear? The rehearsal's 37% rested on five finds at its larger size.
2. Does a large farm's default hunt find [the bug of one seed in millions](one-seed-in-millions.md), which eight cores missed, and for how much?
3. With 1,000 real workers in a flood, is any failing seed lost or doubled when a tenth are destroyed and a coordinator loses power? How many seeds a day does that farm check?
4. Does the clean store pass a million fresh seeds and 50 guided core-hours? One machine would need over ten hours.

The clean store goes first, so that its failures can be explained meanwhile. The flood is in the middle of it, and the trials come after.
So the cluster begins with 139 workers' machines of eight cores, and has 1,000 cores left when 14 have been destroyed.

The trials at 200 cores try every candidate bug. The three whose cost is nearest to 6,000 core-seconds go on to 32 and 1,000, so the choice does not bias the ratio of those two.
Five minutes at a size should give 30 to 50 finds, which leaves a share uncertain by a factor of 1.4 either way, at 90%.
