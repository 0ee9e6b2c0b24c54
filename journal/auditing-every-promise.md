# Auditing every promise

The store and the farm each had an audit from outside. The tester had none, nor had the operator's
procedures, and nothing listed the promises in one place. [The list](../docs/promises.md) has the results.

## What to hunt in

| Option | For and against |
|---|---|
| chainkv with patches | What users run. But a seed costs about 0.4 s, and each planted mistake is a build. |
| `reprise/testbed` | Quick, but written with the tester, which is already tested on it. |
| **A new system, from `reprise init`** | A seed costs 2 ms, so thousands can be compared through kills. With each mistake a setting, 32 kinds share one build. |

chainkv is kept for what only it can show: the work of a reference seed, and one new bug and leak.
The checks are in Python, so that they cannot share a type or a parser with what they judge.

## Faults that one machine was thought unable to make

- **A power cut.** A killed process leaves its page cache. ext4 on a loop device can be shut down
  without flushing, which loses it.
- **A stepped clock.** libfaketime moved the log's times and not the lease's, since the store reads its
  clocks without the C library. So the check first blamed the store.
  It now compiles the store with `--cfg rustix_use_libc`.

## Where the checks were wrong

- Waiting for `chainkv status` to exit with 0 was taken for waiting for a rejoin. One check then destroyed
  four disks and kept the one that was not in the chain, and lost writes, as the documents say it would.
  Another failed two more nodes too soon, and stalled at the limit of three voters: in two of three repeats,
  each time with the first node still an outsider. They now wait for a chain of five, and the exit status became failure A7.
- "One seed in 512 is traced twice" is a rate. Seeds 0 to 2,047 held no such seed that leaked, and 0 to 9,999 held 17.
- A thread-local that keeps the first run's luck does no harm in a hunt of one seed.
- At a million operations a second, the subject really does run out of memory.

## A second look at those corrections

By someone who made none of them. Each old check was wrong, but two of the new ones were weaker.

- **Waiting for a whole chain: weaker.** Promise 1 needs a survivor from the chain, so the old wait did test
  more than is promised. But it was also the only thing that required `status` ever to exit with 0. The
  exit status must now be 0 exactly when the chain is whole (`cfd1f71`).
- **10,000 seeds for a leak in a log line: weaker.** The first seed to be compared is 2,830, and a true rate of one in
  512 leaves 2,048 seeds empty for one build in 55. But one hit in 10,000 asks a fifth as much: with a quarter of the
  rate planted, 3 seeds showed the leak, which would have passed. It now takes 8, which the true rate misses
  once in a thousand builds (`cfd1f71`).
- **Waiting to unmount (`af73674`): as strict.** A killed process looks dead while its other threads still hold
  files. With a stand-in for it, the disk was busy 6 times in 30. The wait begins after the file system is shut down, so
  it saves nothing: a file that was held for 8 s was still lost. A disk that is never let go still fails the check.
- **The thread-local and the memory: right,** by reading. A process that runs one seed has only that seed's luck to keep, and
  only `memory` is excused, and only for the workload's rate.

Those two repairs (`cfd1f71`) were tried in turn by someone who had made neither, and are as strict as the first checks.
Both hold with nothing planted.

| Planted | The first check | The repaired one |
|---|---|---|
| `status` never exits with 0 | would wait in vain | fails; it held without the repair |
| `status` exits with 0 while a node is out of the chain (A7) | took that for a rejoin | fails, in both checks tried |
| The same, only until all are voters (A11) | likewise | **held** in both: it must happen to ask in that moment |
| No seed's words are compared | fails | fails |
| One seed in 2,048 is | passes, on seed 674 | fails, with 5 |
| One in 1,024 | passes | passes, with 9 |

The first checks were not run again; for the leak, their column follows from which seeds showed it. By chance alone,
half the promised rate fails the first check in 14% of builds and the repaired one in 24%, and a quarter in 37% and 88%.
Only at rates better than about one in 820 does the first fail more often, by under three builds in a hundred.

Three corrections to the simulation's own checks (`d1910aa`, `44f6749`) were looked at too. Each kept plan fails on the old
check and passes on the new, with the same trace: copies that were given up were added together, one chunk was counted three
times, and a later process's report was taken for an earlier one's. A repeated request now sets the count to zero, which
excuses a little more than it must. With bugs planted, in the same 500 short seeds with small settings:

| Bug | Seeds that fail the old checks | And the new |
|---|--:|--:|
| A snapshot is gathered without limit | 210 | 209 |
| A laggard is put in the chain | 256 | 256 |
| A node that is cut off is put in the chain | 187 | 187 |
| None | 0 | 0 |

Later changes to checks were tried in the same way.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `1faaeb4`: no chain change is blamed while fewer than three nodes are sound | Yes. In its plan no three nodes hear each other. | In 1,500 random layouts of cuts and crashes, the two differed only in 2 where no three were linked. With the real bug put back, both caught it in 2 others, and in the large run's three plans. It counts a whole side of a cut as unsound, so it could excuse more. |
| `c707636`: a late crash's end | Yes. The trace has the node down until 246 s, by a crash that was said to end at 210 s. | With `147842e` undone, both failed 8 of 1,200 reference seeds. The crash's other victims are excused for as long. |
| `9133537`: a snapshot's memory goes by jobs | Yes. It reported a planted bug as nondeterminism, in 188 of 500 seeds. | It names that bug, in 205. |
| `5715e8d`: slow chain changes | It was too lax: one prompt change excused all. | Stricter, by reading, except that all five must now be in the quorum. |
| `a35fb8c`: three planted bugs' plans log retries | Not tried. | Each fails under 13 to 16 of 16 lucks, and under none without its bug. How rare those bugs now are was not measured. |
| `1435f6c`: four false claims to be level are let pass, not three | **No failure is on record.** | **No.** With that bug planted, 4 of 600 reference seeds fail, and 13 at the old limit. |

The last was left as it is. The large run's clean campaign had 1,235 such claims in 1,223 of two million seeds. If each
further claim is a hundred times rarer, the old limit would blame a correct store about once in 16 million seeds.

**What a passing run had not met.** Sorted runs begin at 128 MiB, so no real power cut here had met one, and the store's
audit did only when its seed was odd. Workers reach their slowest pace only in a farm of 500. Both now have
checks, and both held. At first the audit froze no disk: a process that waits for one cannot be killed, so an interrupted run may leave it behind.

## The changes that came with slow disks

Someone who made none of them read every change to an existing test or check since `09f838f`. Where the table gives no
numbers, the verdict is by reading.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `219fadb`: a tail's heartbeat gives up its lease | Yes, once the store relied on that: it blames 5 of 200 seeds. | It excuses only a tail that has left. With a short lease wait planted, 20 of 200 seeds fail, and 27 did. A read by a lease that has outlived its chain is judged as before. |
| `5b37c6f`: writes wait under 2.75 s behind a straggler | Yes. A sound store fails 3 of its 24 runs, since some clients hang up after 2 s. | **No.** Sound runs wait up to 2.42 s, and a drop that came 250 ms late passed all 24. The limit is now 2.6 s, at which 4 of them fail. |
| `8fe16b8`: a wait for a lookup is not one for a checkpoint | Yes. Its plan fails the old one on a sound store. | With congestion ignored, 214 of 300 dense seeds fail, and 215 did. |
| `2bff4ae`: a proposal may wait for a checkpoint or a snapshot | Yes, since those can take any time. None of our 200 seeds showed it. | With a proposal in four given up, 46 of 200 fail either way. Any node's congestion excuses a proposal, which is more than it must. Handlers go unjudged in the 3% of seeds with long values. |
| `c2e8b4e`: a lender may hold 8 KiB | The store's rule changed. | Twice what is read ahead, as before. Unchanged from checkpoints of 32 KiB up. |
| `3f0345a`: level for two more syncs | The store's rule changed. | Unchanged while syncs take under 50 ms. |
| `3b00650`, `3ddffa6`, `c6c16fc`, `7d92290`: other sabotages | They no longer, or not always, led to the symptom; or they were only tidied. | Each still demands its own symptom. The old boast of being level has a test of its own, under the symptom that now comes first. |
| `cd9627b`: a file is weighed in an errand | Handlers may no longer touch the disk. | The same limits, and its control still swells. |
| `2e62c81`: a stall must be noticed in time | It was too narrow. | It judges the complaint, within a second, where the old one gave the drop about seven. A story times the drop itself. |
| `f221ac9`, `fa9e579`: hunts are killed while they have no end | Yes. They could finish first. | The same comparisons. More time passes before `--resume`, so they would miss the lock of `8b92e21`, which has a test of its own. |
| `13b09f5`, `b728970`, `9f49e0f`: a farm's hunt is struck midway | Yes, likewise. | Stricter: the fault is now sure to meet a lease. |
| `db91632`: shrinking is judged on one core | Yes. Timing chose the seed. | One seed and the same limit, as before. |
| `83811fc`: a story waits for its late failure | Yes. It could cancel the campaign first, and such a one does not reopen. | A failure that is never sent, or is acknowledged and dropped, still fails it. |
| `95857bd`, `aa79928`, `9e4e38d`: own addresses, and a copy by another process | They could meet other tests. | No demand changed. |
| `e1fd6be`: a planted bug's plan has larger sizes | `c2e8b4e` had spoiled it. | It fails under 16 of 16 lucks, and under none without its bug. |
| `88ff8fa`, `9026398`, `a2c5a6a`, `24d0c1c`, `aa910ee` | No. | They only add, tidy, or move to the default settings. |

**The store may skip the lease wait for a tail that has left.** A process's promise only rises, and its lease ends with its
membership, in the same call. No other process can take its place in that chain, since members are named by boot. So a
heartbeat that shows such a promise stays true however late it comes, and whatever becomes of the disk.

**Slow disks, really.** A frozen file system still serves reads, and is never merely slow. So a preloaded library now delays a node's
syncs, or holds up all its disk calls. The data is in memory, so that the machine's own disk adds nothing.

Three of the new checks were wrong at first. `one_slow` demanded a rejoin that the document promised and the disk could not
deliver (A13); it became two checks under the same load, one with the shipped file sizes, and one in which the load pauses.
A second reader found those sound, **but they demand less**: nothing now asks for a rejoin under load with tiny files.
`all_slow` took a timed-out write as its proof that the disks were slow, and none timed out; it now times one, which that reader found as strict.
`many_campaigns` held with its bug planted, because it looked before the campaign had finished.
An old helper failed once too, by listing the threads of a process that had just ended (`56fc595`).

## What was learned

Kills, full disks, rival drivers and hundreds of spoiled plans and profiles broke nothing. The failures were at
the edges of what a process inherits (a signal mask, a path), and in what a command says when it cannot
tell: "Passed", "fixed", "serving", "no data".
