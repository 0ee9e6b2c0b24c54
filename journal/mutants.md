# What 150 mechanical mutants showed

**Problem.** The zoo's bugs were all chosen by people who knew the store. A random sample of
cargo-mutants' edits is chosen by nobody. The figures are in [docs/mutants.md](../docs/mutants.md).

**Cost.** We expected compiling to dominate. A cold build took 96 core-seconds, but with only the
store's crates compiled incrementally, the next two took 11 and 3 (at `opt-level=2`; the run itself
kept the usual level, for cheaper seeds). Survivors dominate instead: all 103 blind catches together
cost 466 core-seconds of hunting, and the 47 others over 5,000.

**What we learnt.** 70% were caught. Only one survivor is known to endanger an answer. Most of the
rest live because the store repairs itself: one changed its chain 204 times as often, completed 98%
of the operations, and passed every check.

**Options.**

| Option | Outcome |
|---|---|
| Judge the store at rest, after it has recovered | Taken, as `economy`. In 2,000 short seeds of the real store, no chain was started later than 2 s after recovery, so a limit of 10 leaves room. Catches 3. |
| Compare the log's size with the settings | Taken. Catches 2. |
| Check that a status fits itself | Taken. Catches 2. |
| Fail a START during a lease, even if nobody reads | Taken. It catches the skipped lease wait in 47 and 12 core-seconds of guided search; the old check missed it in 60 and in 300. |
| Demand service in quiet gaps between faults, or while a minority is down | Not built. Four seeds in five use `buggify!`, and 14% of the real store's operations end unknown, so a bound that raises no false alarm needs more study. It is the largest gap left. |
| Compare a mutant's totals with the real store's | Not counted as catching: a user has no second store to compare with. |

With the new checks the store passed 1,000 fresh reference seeds, 8,086 guided runs, and 500 short
seeds with the shortest timeouts, the longest delays and no pinned log.

**A wrong report.** A loop that never ends, and allocates, was reported as nondeterminism: one run
met the CPU limit first and the other the memory limit. Two such deaths at the same event and hash
now agree (`b367a62`).

**A catch that was not one.** One survivor's second guided hunt ended in "lease granted despite
skew". We first took it for the false alarm that `2094629` had fixed, but it stayed with that fix,
and its plan fails without the mutant too. The tail measures each member against its own wall clock.
That ran 1% slow during a round of 317 ms, so two members 502.5 ms apart seemed to be within 500. No
read is wrong for it, since the lease rests on monotonic clocks. The mutant counts as a survivor.
