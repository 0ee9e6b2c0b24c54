# Spending by yield

**Problem.** Reference seeds took a quarter of a hunt's CPU and made about 3 of 46 finds. They now get a tenth of what short runs get.
That change was not measured alone. Meanwhile the search gained variants and specialists for service, which are dear.

Where chainkv's short runs went at `8ce672c5`, in 103,000 runs with 33 bugs switched on and only the clients' checks:

| Source | CPU, % | Milliseconds a run |
|---|--:|--:|
| Variants, nine of them | 19 | 17 to 195 |
| Leads | 17 | 17 |
| `cycles` | 10 | 47 |
| `rare_features` | 8 | 19 |
| `random` | 7 | 17 |
| `one_failure` and `client_shapes` | 5 | 56 and 66 |
| The other eleven specialists, and early random plans | 34 | 15 to 44 |

The median run took 14 ms. Runs of over 50 ms took 29% of the CPU, and 4% of runs were made again with the whole calm.

The options were measured as in [Forcing coincidences](forcing-coincidences.md#each-change-alone), with the same noise of 15%.

| Option | Runs a second | Finds a second |
|---|--:|--:|
| No variants | 1.02, 1.06 | 0.95, 1.14 |
| No specialists for service, long faults or seeds | 1.08, 1.01 | 0.99, 1.05 |
| A shorter calm, with a retry for 14 passes and not 48 | 0.95 | 0.80 |
| A longer calm, with a retry for 128 | 0.97 | 0.99 |
| A shorter warm-up | 1.02 | 0.90 |

The guess that idle time is worth cutting was wrong. Work costs, and simulated seconds hardly do.

**Choice.** Shares stay, since other bugs need those variants. But a later variant for service took another 15% of the CPU, and its plans are made for a check that
`--properties` may leave out. Such a hunt now gives the four specialists for service a quarter of their shares, and a variant shrinks with
its specialists. By the shares, that leaves chainkv's other plans about 1.2 times the CPU. It was not measured alone. A hunt with all checks is unchanged.
