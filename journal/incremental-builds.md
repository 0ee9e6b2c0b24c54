# Incremental builds, and no more profile-guided optimisation

**Problem.** An edit took 16 s to reach its first result on an idle machine, and 30 s on three cores. Every build used
link-time optimisation (LTO) and a committed compiler profile (PGO). That profile went stale with any new dependency, and
remaking it needed `llvm-profdata` 22, which a fresh machine lacks.

**Options.** The store of 355af21, seeds 0 to 23, CPU seconds in three rounds. All four ran side by side on a loaded machine.

| Build | CPU seconds | Against PGO |
|---|---|--:|
| PGO and thin LTO, as in 355af21 | 7.37, 7.75, 7.92 | |
| Fat LTO, one codegen unit | 8.01, 8.29, 8.73 | +7% |
| Thin LTO, four units | 8.46, 9.31, 9.37 | +20% |
| No LTO | 8.43, 9.04, 9.28 | +17% |

An incremental build without LTO (66d7dc4) rebuilt in 2.4 and 2.6 s after a one-line edit. Its seeds cost 13% more than PGO's, in one run of 16.

**Choice.** Local commands compile incrementally. A farm's hunt, a hunt of a core-hour or more, and `--optimised` use fat
LTO. PGO is gone, with its command, its 1.4 MB file and about 200 lines; 66d7dc4 still has it. We considered making the
profile during each optimised build. That needs our own writer for LLVM's indexed format and two more compilations, for 7%.

A finding replays exactly on either kind, because the state directory keeps the build itself and both kinds give the same trace.

**Wrong guess.** Editing a constant and undoing the edit gave the first ID again, so we hoped that incremental builds were
reproducible too. After larger edits, two folders with the same source gave different IDs. Only the optimised build promises one.

**A bug that this exposed.** The check for leaked static variables ignored any 8-byte word that had changed before. The new
layout put a rarely set flag in the same word as one that every run sets, and a test's planted leak went unnoticed. The check now works by byte.

**Later.** Optimised and incremental builds first shared one locked directory, so in the test suite every incremental build queued behind
minutes of link-time optimisation. Each optimised package now has its own.
