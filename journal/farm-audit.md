# Auditing the farm from outside

The promises and figures are in `docs/farm-audit.md`. This is why the audit has its shape.

**The end state is a poor witness.** A farm that forgets a result runs the seed again, and ends with the
right failing set and a clean `farm audit`. So the audit records what was acknowledged, and looks for
seeds that were issued again afterwards. With all three disks taken back in time, `never-reissued`,
`never-backwards` and `fenced` all fired, while `same-as-local` found nothing wrong.

**Where to record.** A tap on each worker would see exactly what that worker heard, but its record dies
with a destroyed machine, and the worker's own TLS would go unused. One tap before each coordinator, on a
machine that no fault touches, keeps everything on one clock. It may count an answer that its worker
never got, which only makes the judge stricter. 52 machines made 113 MB of record in 27 minutes, and
judging that took 5 s. Nothing larger has been tried.

**Faults for CI.** A failover takes about 25 s, so five in a row would not fit. Each story has a farm
and a network of its own instead, and the database's stories are those of `deploy/database/check`.

**Wrong guesses.**

- I meant to make a failure that never repeats by sending a build SIGSEGV. Builds rightly refuse to take
  a signal from outside as a failure. The story now writes an illegal instruction into its code.
- I expected one machine to show what separate ones would. But in CI the cut-off primary came back, and
  on separate machines it did not. Its log had diverged by 312 bytes, so it fetched the same stretch
  once a second, and the supervisor took each moment of streaming for health. Now a standby must replay,
  or be level with the primary. CI's story does not force that timing.
- My script gave up waiting for that member, and went on to the next two faults with only two members
  sound. Nothing was lost, which was a harder test than I had planned.

**A hole in the judge.** The story that takes every disk back in time failed once, because `never-reissued`
did not fire. We guessed that it had stopped before any forgotten seed came round, and made it wait
(`38e3aae`). The raw record showed that to be wrong: 480 seeds had been acknowledged twice. A database that
goes back in time hands out its old lease numbers again, and the judge had ordered events by those. The
story is as it was, the judge now asks the clock as well, and that record is a test. The 52 machines'
record passes the stricter judge.
