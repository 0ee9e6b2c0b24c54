# What became of each bug that was found at 38dd6d1f

A fixed bug has a file here that begins with its ID, or is named in the title of one. Those that are open are in the [known issues](../../README.md#known-issues).

| Area | Fixed | Partly fixed | No time yet |
|---|---|---|---|
| chain | 2 | 1 | 3 to 5 |
| quorum | 2, 3, 5, 6 | 1, 4 | 7 |
| engine | 1, 2, 7, 9, 12 | | 3 to 6, 8, 11. engine-10 is chain-3. |
| clients | 1, 2, 4, 6 to 10 | 3 | 11. clients-5 is chain-3. |
| admin | 1, 3 | | 2, 4 to 9 |
| verdict | 1 to 15, 17 | A fix of 16 was undone. | |
| gate | 1 to 6 | | |
| replay | 1 to 5, 8 to 11 | 7, 12 | 6 |
| linux | 1, 3, 4, 7, 9, 17 | 19 | 2, 5, 6, 8, 10 to 16, 18 |
| history | 1, 2, 4, 5 | 3 | |
| fleet | 1 to 16 | | |
| team | 1 to 7, 9 to 14 | 8 | |
| outside | 2 to 5 | | 1, 6 to 10 |
| flood | | | 1 |
| KS | | 43 no longer shows, though its rule is unchanged. | The rest |
| KT | 28, 37 | 12. An attempt at 1 failed. | The rest |
| KF | | 39 | The rest |
| KC | 5 | 10 | The rest |

## Found since

| Outside check of | Fixed | Open |
|---|---|---|
| The store's record of requests | A second chain after three hung nodes; a write after `UNKNOWN` and `PING`; `LEASE` reads in `MULTI` | A former machine keeps taking its replacement's session. |
| The operator's tools | | `cluster` overwrites a saved configuration. A backup fills nearly full nodes, or deletes its copy for lack of 4 KiB. `--since` needs a writable backup. Vanished backups make new ones cut each other off. Not tried again since the fixes of damage and of places: a read error crashes a backup's source; `recover --keep` serves an old machine's data; `--salvage` saves nothing after rot in covered log. |
| Damaged disks | disks-1 to 7 | disks-4 with rot on all five |
| Histories and options | checks-1 to 13, 15, 16 | Part of checks-8. checks-14: an optimised build's ID depends on its folder if a path dependency lies outside the workspace. |
| The farm's record of requests | tfarm-1 to 8 | tfarm-9 |
| The fixes of builds, the simulator and time limits | fixes-1 to 6 | Part of fixes-7 |
| The fixes of evidence and excuses | tv-1 to 8 | Narrower cases of tv-4, 5 and 8, by reading |
| The fixes of quorums and pipelines | places-2 to 5 and 7; pipelines-6 and 8 | Part of places-2, places-5 and pipelines-8 |
| A hunt of the clean store | | No whole chain forms while old messages echo: [its plan](../real-bugs/proposals-time-out-among-echoes.plan.json) is not diagnosed. |
| The fixes of damage | damage-1 and 2 | |
| The fixes of failover | tfail-1, 2 and 4 to 7 | tfail-3 is a recorded cost. Narrower cases of tfail-2 and 6, by reading |
