# Where a reference seed's operations come from

**Problem.** A seed must complete 30,000 operations. A background write travels alone, and costs
some 15 events; a write in a burst shares them with its batch. The first profile took about half of
its operations from the background, and a checked seed cost far more than six times the floor.

**Options**, as medians of the same 200 seeds. Times on the shared machine varied too much to use,
so events are the measure.

| Background, a second | Bursts | Operations done | Events | Syncs | Chain changes with operations in flight |
|---|---|--:|--:|--:|--:|
| 26–36 | 20–28 of 5–25 ms | 33,300 | 339,000 | 52,600 | 13.5 of 16 |
| 8–16 | 24–30 of 12–26 ms | 33,500 | 262,000 | 29,500 | 13 of 16 |
| 5–12, lighter spells | 24–30 of 14–26 ms | 32,700 | 234,000 | 23,600 | 12 of 16 |

The last two rows also have larger checkpoints (32–384 KiB, from 16–256), which halved their number.

**Choice.** 6–13 a second, close to the last row. The seed does the same number of operations, and
bursts and spells are aimed at faults, so faults still meet them.

**Result.** Timed alternately on a quiet 32-core machine, three times each, on fresh seeds. The two
commits (`df39498`, `990a4ff`) also differ in smaller things, such as fewer needless reruns.

| CPU for a checked seed | Before | After | Floor |
|---|--:|--:|--:|
| One core busy | 775, 813, 817 ms | 447, 453, 553 ms | 31 ms |
| All 32 busy | 1,219, 1,281, 1,304 ms | 632, 635, 693 ms | |

That is 14 to 18 times the floor, where the design aims at 6. The floor is a bare event loop that
passes 455,000 messages among five nodes, with no disk, faults or checks.

**Not measured:** whether the thinner background makes any bug rarer. The zoo did not exist yet.

**Wrong guess.** The plan was 300,000 events at 330 ns. A run executes about 5,500 instructions an
event, and the profile is flat: no function has more than 6%. By callgrind, the store's handlers
take 57%, clients and their checks 17%, final checks 8%, and checkpoints 4%. Reaching six times the
floor needs fewer layers of encoding and copying, not one fix.
