# Optimising builds by saved counts

**Problem.** A checked seed cost 1.4 to 1.75 s, against a goal of 0.55. Its profile is flat: no function has over 6%. The engine's lookups are 12%,
applying entries 16%, ticks 11%, clients and checks 16%, and decoding 7%.

## Ways of compiling

Eight reference seeds that were not trained on, alternating, in three rounds on an idle EPYC. The seven builds were compiled side by side, so their wall times are long.

| Build | CPU seconds a run | First compilation, wall and CPU seconds | After a one-line edit |
|---|---|---|---|
| Incremental | 0.60, 0.69, 0.63 | 95, 365 | 7, 7 |
| Not incremental | 0.57, 0.66, 0.57 | 89, 344 | 28, 118 |
| Incremental, thin LTO | 0.62, 0.68, 0.65 | 87, 367 | 15, 163 |
| **Incremental, PGO** | **0.43, 0.43, 0.44** | 45, 314 | 9, 10 |
| Incremental, thin LTO, PGO | 0.41, 0.44, 0.42 | 50, 356 | 13, 185 |
| **Thin LTO, PGO** | **0.41, 0.44, 0.41** | 50, 337 | 24, 227 |
| Fat LTO, PGO | 0.40, 0.41, 0.39 | 140, 213 | not measured |

So profile-guided optimisation (PGO) gains 1.45 times by itself, and edits stay incremental. Link-time optimisation (LTO) adds 5 to 8%.
[An earlier trial](incremental-builds.md) on a smaller store found PGO worth only 13%, and removed it.

**Choice.** The counts are a file in the package, which every build uses. Training during a hunt would cost a fresh clone two more
compilations, more than most hunts use, and would need `llvm-profdata` everywhere. The price is a binary file that goes out of date, so a build checks that, and says so.
`--optimised` now uses thin LTO, which runs on every core, and a farm's hunt starts on the incremental build.

## Restarts

In 40 seeds, 11 runs started again, which added 17% to their events. Each was for a kill inside a job's wait, and 7 of those kills had a fixed time and target.
Putting such a kill off in long runs only was rejected: a fault would then mean something else once its plan had been shrunk.

## Small savings in the store's simulation

Instructions by callgrind, without the counts. The trace hashes stayed the same.

| Change | An idle cluster, 71,000 events | Reference seed 3, 241,000 events |
|---|--:|--:|
| Before | 700 million | 2,539 million |
| Skip a peer's allowance while it is zero | 708 | 2,547 |
| In its place: ask for witnesses only on a crowded link, and look for full links only if one is reported | 583 | 2,422 |

The first guess was wrong, since an idle cluster's allowance is not zero.

In short runs, two things stood out of a flat profile. The scanning client named and sorted every key for each scan (5.6% of the samples), and now sorts numbers.
Scrubbing took 7.9%, since two runs in five scrubbed every 0.25 to 5 s. They now do every 1 to 10 s. Reference seeds are as they were.

**The goal of 0.4 of the earlier cost of a checked seed is out of reach this way.** Applying entries is 17% of a seed, lookups 12%, ticks 9%, and clients and checks 15%. No function has over 3%.

## A slot for each package's counts

With counts for three packages, each build of one compiled every dependency again. The counts are a compiler flag, and cargo leaves flags that remap paths out of its files' names.
The tests' fixtures took 674 s. A package with counts now has slots of its own.

## A checked seed against aa1cdfea

aa1cdfea and d9d0e4fe were run alternately on an otherwise idle EPYC machine of 32 cores, with default builds, and 1,700 fresh seeds for each run:

    reprise hunt --build B --seeds A..A+1700 --jobs 30 --no-shrink --json

| Version | First seed | CPU seconds | For each seed | Slowest run, and its seed | Failed seeds |
|---|--:|--:|--:|--:|--:|
| aa1cdfea | 17994194460000 | 2,220.0 | 1.31 | 2.80 s, 17994194460635 | 0 |
| d9d0e4fe | 17994197190000 | 2,640.4 | 1.55 | 3.95 s, 17994197190669 | 5 |
| aa1cdfea | 17994199030000 | 2,459.2 | 1.45 | 2.93 s, 17994199030321 | 0 |
| d9d0e4fe | 17994201860000 | 2,566.1 | 1.51 | 7.61 s, 17994201860946 | 7 |
| aa1cdfea | 17994203650000 | 2,610.2 | 1.54 | 2.85 s, 17994203650315 | 0 |
| d9d0e4fe | 17994206550000 | 2,545.5 | 1.50 | 9.38 s, 17994206551539 | 3 |

**Both goals are missed.** By the medians a seed costs 1.04 of what it did, which is within the old version's range, against a goal of 0.4. The slowest run should take under a second, and has got slower.

All 15 failures were `unsupported`, as "history too hard", so each of those hunts exited with 2. The findings' examples are 17994197190158, 17994201860165 and 17994206550125.
[One cause of that symptom](false-alarms-after-recoveries.md#two-requests-with-one-id) was fixed after d9d0e4fe. These hunts were not repeated, so it is not known whether that explains all 15, or the slowest runs.

The counts were 70 commits old, and `Cargo.lock` had changed since. The build's messages were not kept, so it is not known whether the counts still fitted.

## After that measurement

The three example seeds that were `history too hard` pass since [requests are told apart by lineage](false-alarms-after-recoveries.md). The other twelve were not printed.

The counts were not out of date. The two slowest seeds have under 300,000 events, and about half of their time is in jobs: lookups, merges and the scrub.
That much time for so few events suggests many restarts, but they were not counted.

## Names that outlast edits

At 9fe8da5a the store's counts had lost about half of their functions, and no build said so, since the check looked for one function's name.

**Names.** A package with counts is now compiled with `v0` names, which leave out a function's signature. Its workspace's crates also go through a script that replaces cargo's hash of their dependencies.
Replacing that hash for every crate was rejected: a fork and its original can share a name and a version, and rustc refuses two crates with one hash. A workspace's members always differ in name.

**Staleness.** Measured on the Raft example, with fresh counts:

| Measure | Fresh | The file | Against |
|---|--:|--:|---|
| Code, by size, whose functions the counts name, with functions that never ran kept in the file | 94% | 15.0 MB | Each training would add 3 MB to the history. |
| The same, with only functions that ran | 42% | 2.3 MB | It depends on how much of a system a small hunt runs, so no one limit fits. |
| **Counted functions that the build still has** | 46% | 2.3 MB | It depends on how much the compiler inlines, which varies less. |

None of them sees a function whose body has changed under the same name.

## One source, two IDs

With fresh counts, two optimised builds of one source got different IDs in one of four runs of the test that compares them. Their code, data and debug information were the same, and so was the order of their symbols.
They differed only in the hash that LLVM adds to the names of one module, and in the linker's ID, which covers those names. We did not find out why that hash differs.

An optimised build now has those hashes removed, and no linker's ID. LLVM can also name by source file in place of the hash, but demanglers do not strip that suffix, so it would show in every backtrace.
