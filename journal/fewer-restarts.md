# Fewer restarts of a run

**Problem.** A checked seed cost 1.04 of aa1cdfea's, against a goal of 0.4, and the slowest run took 9.4 s, against 1.
A run starts again whenever a kill falls in the wait of a job that has already run (`world/foresight.rs`).

**Method.** A temporary patch counted the abandoned attempts of seeds 1000 to 1119, and the simulated time that they had reached. The machine was too busy for CPU times.

| Version | Restarts | Time simulated in vain |
|---|--:|--:|
| Before | 51 | 22.5% |
| Put off background jobs, but not IO tasks, that are due within 3 ms of a planned kill | 49 | 21.4% |
| Put off any job, if a planned kill is nearer than twice the wait of the last job of its kind | 17 | 7.9% |
| The same with once that wait. Other changes had shifted a few seeds. | 17 | 7.4% |

The first try rested on a wrong guess. The culprits were not merges, but IO tasks that create and remove files: kills are aimed at bursts, and bursts fill log segments.
Putting off every IO task was not tried. It would hold up lookups, and so acknowledgements, just before each kill, which is when they matter most.
A lookup changes nothing, so its kind learns a wait of zero.

In the third row a kill cut such a job off at a random disk call. It now cuts it off at the wait in which it falls, as after a restart.
The new test then failed with twice the wait: in a chain of equal jobs, the one that was put off always had time to finish, so no kill fell inside one.
The price that remains is that a job which would have been quicker than the last gives no answer before the kill.
A second reading, model-labelled, found two more prices. A kill by role put off jobs on every node, so it disturbed nodes that it never struck.
And a wait that was learnt on a slow disk could hold a job for seconds after the disk had recovered. So we kept the fourth row only for kills that name their nodes, and for at most 5 ms.
The restarts that remain are for kills that a probe sets off, kills by role, and kills on slow disks.

## Why 0.4 is out of reach this way

What is left is as flat as [before](what-bounds-a-seed.md). Samples of 40 seeds, and of 2,593 short runs, with their callees:

| Part | Seeds, % | Short runs, % |
|---|--:|--:|
| The store's handlers | 48 | 45 |
| Of those, applying entries | 16 | 5 |
| Of those, ticks | 7 | 11 |
| Lookups in tables | 12 | 4 |
| Merges, checkpoints, scrubbing and other jobs | 10 | 17 |
| Clients, and checks of their replies | 10 | 8 |
| Final checks | 5 | 2 |

No source line has over 2.3%, and only five have over 1%. Twins took nothing in these seeds. One slow seed spent 8% in adding up the sizes of all files that had ever existed, which is mended.

## Not built

- **Jobs as coroutines,** which would need no restarts. A job that was suspended with a lock that a handler wants would deadlock the one thread.
- **Telling the second run what the first foresaw.** It would now save 4%, and the abandoned attempts would no longer be checked for nondeterminism.
