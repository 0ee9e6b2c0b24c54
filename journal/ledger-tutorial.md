# A tutorial on the tokio ledger

## The problem

The only tutorial was for handlers. The same steps on an ordinary tokio service had cost up to 2,000 core-seconds each, so CI could not follow them.

## The bug

The ledger's real bugs need crashes at the right moment, and took 30 to 225 core-seconds to find. A tutorial needs one that every luck finds. A bug behind a `buggify!` is such a one, and also shows why hooks are worth having: the path needs a timeout of 30 seconds, and no client waits for more than one.

## A shrunk site was too narrow to verify

Shrinking left the site on for one microsecond, and ended the faults at 130 ms. Variations widen a window in half of the cases, but the calm cut that short. So 2 of 24 variations caught the old build, and `verify` was inconclusive.

| Option | Verdict |
|---|---|
| Do not narrow a site's window | Explanations would no longer point at the one firing that matters. Not built. |
| Widen sites in every variation | The gate, shrinking and declared bugs all use variations, and would all have changed. Not built. |
| Give `verify` a third root, with each site on for seconds, on every node, a quarter of the time | Chosen. 28 of 48 variations caught the old build. That was another finding of the same bug, under a shorter profile, so the two figures are no exact comparison. |

## What each step costs

These are single trials on a busy machine, with a simulator that was not fully optimised.

| Step | Core-seconds |
|---|--:|
| Each edit's compilation | 65 |
| The hunt, to a shrunk finding | 46 |
| `explain` | 42 |
| The failing story, shrunk and explained | 46 |
| `verify --variations 48 --seeds 4` | 250 |
| The story and the saved plan | 8 |
| The gate, without its compilations | 375 |

The gate first had `--runs 100`. Its runs go past a violation, so it made them all, for 274 core-seconds, and had 68 failures to compare. Three seeds are enough. Most of what is left is its search of the base, of about a thousand runs.

## The whole page in one go

It passed, once, in 1,760 core-seconds. That was on eight cores that other work shared, with a driver and a simulator that were not fully optimised.

| Step | Core-seconds | Of which compiling, about |
|---|--:|--:|
| The hunt | 364 | 330 |
| `explain` and `replay --logs` | 43 | |
| The failing story | 31 | |
| `verify --variations 48 --seeds 4` | 339 | 90 |
| The story and the saved plan | 12 | |
| The gate | 966 | 490 |

Half of that is the compiler. The gate compiles every dependency again for the base, and then compares for about 470 core-seconds, although the bug shows in every seed.
The steps come one after another, and took over 13 minutes. So the page stays out of the ordinary CI, where it would have six. That misses the goal of a tutorial that CI runs.
Starting the base's copy from the working tree's `target` would save about 300 core-seconds. It was not tried, since cargo judges freshness by times, and a stale output would give the base the change's code.

## `verify` with no limits

The goal for a whole fix is 500 core-seconds, and it is missed. For `append-not-durable`, `verify` was stopped after 1,366, in the first of its six steps, with no verdict.
Only 14 of 683 variations had caught the old build, and none of 641 the new one. A run costs about one core-second, so a bug that needs a kill just after one acknowledgement needs thousands.
That is one trial, of a bug whose plan fails under one luck in 16. The tutorial's bug took 250 core-seconds, with the page's limits, and was not measured without them.
