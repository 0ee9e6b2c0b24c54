# What became of each bug that was found at 38dd6d1f

A fixed bug has a file here that begins with its ID, or is named in one. Those that are open are in the [known issues](../../docs/known-issues.md).
"A gap" is a check or a measurement that was never made, with no wrong behaviour shown. The judgements are model-labelled.

| IDs | Outcome |
|---|---|
| chain-2 to 5 | Fixed |
| chain-1, quorum-1 | Fixed, except where no node can tell: [the argument](old-machine-beside-two-old-disks.md) |
| quorum-2 to 7 | Fixed |
| engine-1 to 4, 6 to 9, 11, 12 | Fixed |
| engine-5 | Fixed, except straight after a burst of writes |
| engine-10, clients-5 | The same as chain-3 |
| clients-1, 2, 4, 6 to 11 | Fixed |
| clients-3 | Fixed within a client's quota |
| admin-1 | Fixed, except for a killed node's log that is cut between batches, which format 1 cannot show |
| admin-2 to 9 | Fixed |
| verdict-1 to 17, gate-1 to 6 | Fixed |
| replay-1 to 5, 8 to 11 | Fixed |
| replay-6, 7, 12 | Fixed, except for thread-locals, and a dead node's loops and bad accesses |
| linux-1 to 18 | Fixed |
| linux-19 | Fixed, except for `vfork` beside other threads |
| history-1 to 5, outside-1 to 10 | Fixed |
| fleet-1 to 16, flood-1 | Fixed |
| team-1 to 7, 9 to 14 | Fixed |
| team-8 | Fixed, except for hashes that no clone has |
| KS-1, 2, 81 to 83, 87 | [Not reproduced](../checks-against-the-promises.md) |
| KS-3, 10 to 13, 18, 21, 26, 35, 36, 40, 43, 44 | Fixed |
| KS-15 to 17, 33, 49 | Fixed in part |
| KS-14 | A fix could lose a write, and was undone. |
| KS-4 | No time: hunts still miss these bugs |
| KS-5, 56, and 8, 57 | No fix is possible: format 1 lacks the information |
| KS-6, 54 | The same as clients-1, 2 and 6, and fixed in part |
| KS-7 | Not a bug: a write with no ID cannot be told from its repeat |
| KS-9 | Not a bug: that program was never released |
| KS-19, 20, 52, 53 | Documented waits and exits. engine-3 and 7 removed two causes. |
| KS-22, 24, 25, 27 to 32, 34, 37, 38, 41, 42, 86 | No time |
| KS-39 | [Diagnosed](../missed-times.md), and open |
| KS-84, 85 | Not reproduced |
| KS-23, 45 to 48 | Left out, as speed work |
| KS-50, 55, 58 to 62 | No time |
| KS-51 | The same as KS-18 |
| KS-64, 68, 74, and part of 73 | The checks were restored. |
| KS-65 to 67, 72, 75, and the rest of 73 | [The excuses stay](../checks-against-the-promises.md). A second reader found 72, and part of 66, wider than the promises. |
| KS-63, 69 to 71, 76 to 80 | [A line for each](../reading-the-weakened-tests.md) |
| KS-88 to 92, 96 to 98 | Leads about lost time. No time. |
| KS-93 to 95 | Gaps |
| KT-3, 4, 16, 17, 28, 34, 37, 45, 50, 55, 66, 67, 105 | Fixed |
| KT-5 to 7, 9 to 15, 32, 33, 35, 40, 41, 43, 44, 51, 54 | Fixed in part |
| KT-1 | Tried, and failed |
| KT-78 | A fix blamed unchanged builds, and was undone. |
| KT-8, 42, 46, 49, 52, 56, 60 | No time |
| KT-2, 21 to 27, 29 to 31, 36, 38, 39, 47, 48, 53, 57, 59, 61, 62 | No time. Most are among [the limits](../../docs/reprise/limits.md). |
| KT-18 to 20, 63 to 65 | Left out, as speed work or features |
| KT-58 | The known issues now list those that are open. |
| KT-68, 69; 70; 71; 72; 73; 74; 75; 76 | The same as KT-32 and 33; 4; 1; 5; 45; 48; 13; 12 |
| KT-77; 79; 80; 81; 82; 84; 85 | The same as KT-50; 40; 9; 47; 49; 6 and 15; 31 |
| KT-83 | Not a bug: no verdict is wrong |
| KT-87, 90, 92 to 94, 96, 97 | Tests were added. |
| KT-86, 88, 89, 91, 95, 98, 99 | [A line for each](../reading-the-weakened-tests.md) |
| KT-100 to 103; 108; 109, 110; 114 | The same as KS-81 to 87; KT-44; KS-97; KS-90 |
| KT-104, 106, 107, 111 to 113, 115 | Gaps |
| KF-2, 5, 6, 11, 12, 16, 20, 27, 29, 32, 35, 47 | Fixed |
| KF-10, 13, 39, 43, 46, 50 | Fixed in part |
| KF-1, 3, 33 | No fix is possible for the exit status: a silent worker looks like a dead one. Every later hunt tells of the failure. |
| KF-8, 34 | Fixed for open findings. Tried for closed ones, and undone. |
| KF-4 | The same as KT-32 and 33 |
| KF-7, 9, 14, 17, 21, 24, 26, 45, 51, 54 | No time |
| KF-15, 25, 28, 30, 31, 36 to 38 | Not bugs, by reading: each is what the promises say |
| KF-48, 49 | No bug was shown. |
| KF-18, 19, 22, 23 | Left out, as speed work |
| KF-40 to 42, 44, 52, 53 | Gaps |
| KC-1 to 39 | [A line for each](../reading-the-weakened-tests.md) |

## Found since

| Outside check of | Fixed | Open |
|---|---|---|
| The store's record of requests | A second chain after three hung nodes; a write after `UNKNOWN` and `PING`; `LEASE` reads in `MULTI`; a former machine that ends its replacement's loan | |
| The operator's tools | All but one | A backup fills a nearly full source. |
| Damaged disks | disks-1 to 7 | disks-4 with rot on all five |
| Histories and options | checks-1 to 13, 15, 16 | checks-14 |
| The farm's record of requests | tfarm-1 to 9 | |
| The fixes of builds, the simulator and time limits | fixes-1 to 6 | Part of fixes-7 |
| The fixes of evidence and excuses | tv-1 to 8 | Narrower cases of tv-5 and 8 |
| The fixes of quorums and pipelines | places-2 to 5 and 7; pipelines-6 and 8 | Part of places-2, places-5 and pipelines-8 |
| A hunt of the clean store | [A damaged node is awaited for ever](damaged-node-is-awaited-for-ever.md) | [Missed times](../missed-times.md) |
| The fixes of damage | damage-1 and 2 | |
| The fixes of failover | tfail-1, 2 and 4 to 7 | tfail-3 is a recorded cost. Narrower cases of tfail-2 and 6 |
| Stories, SDKs and bisection | local-1 to 10 | |
| The farm's tools | tops-1 to 11 | |
| The fixes of branches | heads-1, 3 to 7, 10 | |
| The fixes of executables | exec-1 to 4 | One SIGSEGV of beanstalkd and one lost item of RabbitMQ were not reproduced. |
| The store's remedies | remedies-1 to 4 | One variant of remedies-2 |
| The fixes of the store's waits | waits-1, 2 and 4 | Part of waits-3 |
| The gate, `verify` and stories | tg-1, 3 and 6 to 8 | tg-4, and part of tg-2 and 5 |
| The fixes of floods and stamps | tflood-1 to 5 | |
| The fixes of `--ignore` and `verify` | ti-1, 3 to 5, 7 and 9 | ti-2 only warns. ti-6. ti-8 is a recorded cost. |
| The farm's record of requests, again | tfleet-1 to 10 | |
| The second fixes of executables | exec2-1 to 5 and 7 | Part of exec2-6 |
| The second fixes of quorums | five-1 | five-2 and 3, which those fixes brought |
