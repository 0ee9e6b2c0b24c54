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

## What was learned

Kills, full disks, rival drivers and hundreds of spoiled plans and profiles broke nothing. The failures were at
the edges of what a process inherits (a signal mask, a path), and in what a command says when it cannot
tell: "Passed", "fixed", "serving", "no data".
