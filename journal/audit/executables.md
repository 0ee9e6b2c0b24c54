# Promises about unmodified executables

[The audit](README.md) checked these by running small C programs both on Linux and under `reprise --system`, and by hunting the examples. E41 to E45 were outside its first check program.

*Guide* is `docs/reprise/executables.md`. *Reference* and *limits* are beside it, and *promises* and *results* are in `docs/`, all as they stood at 3b9bb35.

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| E1 | The README's `reprise.toml` for Redis can be hunted. "After a power cut tears its log, Redis 7.0 may refuse to start." | README | held. Each finding replays, and real Redis does the same on the exported disk. | held |
| E2 | **Original:** a run "replays on any machine" (the guide and `docs/promises.md`, before 7d59164 and f8525d5). | promises; guide | **broken**: executables-18 | **broken**: executables-18, by its newer reproduction in `tests/audit`; the original check held |
| E3 | Weakened: it replays "with two exceptions". `rdtsc` and system calls in generated code are simulated. | guide | held, apart from E4 | held |
| E4 | "Unmodified executables run the same way each time" (`docs/promises.md`). | promises | **broken**: executables-14, executables-10, executables-18, executables-26 | **broken**: executables-18, by its newer reproduction in `tests/audit`; the original check held |
| E5 | They "see what they would on Linux" (the same line): files. | promises | **broken**: executables-7, executables-13, executables-22 | held |
| E6 | The same: mappings. "It does not enforce `mprotect`" admits a part. | promises | **broken**: executables-8, executables-10 | held |
| E7 | The same: sockets, pipes and epoll. | promises | **broken**: executables-11, executables-12, executables-23 | held |
| E8 | The same: threads and futexes. Linked libraries "are found for you". | promises | **broken**: executables-15, executables-14 | held |
| E9 | The same: signals, `fork`, `execve` and exit statuses. | promises | **broken**: executables-24 | held, by the corrected check |
| E10 | The same: timers and clocks. A monotonic clock never goes back (`limits.md`). | promises; limits | **broken**: executables-17 | held |
| E11 | The same: bad pointers and large arguments. | promises | **broken**: executables-25 | held |
| E12 | A program "may be static or dynamically linked". | guide | held | held, by the corrected check |
| E13 | Executables "have every system call simulated" (`limits.md`), so no real file is touched. | limits | held without an emulator | held |
| E14 | **Original:** the same with no exception. 7d59164 added "except under an emulator". | guide | **broken**: executables-19 | held |
| E15 | Synced data survives a power cut. Syncing a file saves its name. | guide | **broken**: executables-5, executables-8. Twelve ordinary ways hold. | held |
| E16 | Unsynced changes are at risk: "remove an `fsync` from the server and hunt again". `sync_file_range` makes nothing durable. A node's history outlives its crashes. | guide | **broken**: executables-6. Seven ordinary mistakes are found. | held |
| E17 | "A store to a shared mapping is an unsynced write." A crash keeps the page cache, and no tear harms synced bytes (`reference.md`, `limits.md`). | reference; limits | **broken**: executables-9 | held |
| E18 | A finding with a power loss states the disk model. `sync_keeps_name = 0` is strict POSIX. | guide | held | held |
| E19 | `linearizability` means that no order explains the history. The format's rules: `nil`, `fail`, reused IDs and cut lines. | guide | **broken**: executables-4. The format's rules hold. | held |
| E20 | `liveness`: operations did not succeed again after the faults. | guide | **broken**: executables-1, executables-2 | held |
| E21 | `program_crash`: "A process died of a signal." | guide | **broken** for children: executables-3 | held |
| E22 | `program_panic`: "a Rust or Go panic, perhaps inside a log line". | guide | **broken** for Go: executables-21 | held |
| E23 | `failed_start`. A system that does not start without faults is refused, with its output. | guide | held | held |
| E24 | `deadlock` and `program_hang`. "A loop that could end ... shows only as a failure of `liveness`" (added by 67efbc5). Preemption finds a lock inversion. | guide | **broken**: executables-16. Real deadlocks and empty loops are found. | held in the check, but executables-16 still makes some correct loops `unsupported` |
| E25 | **Original:** a machine has 8 GiB. Weakened by f8525d5: all processes together may hold "about 2.5 GiB". | guide | **broken**: executables-26. The limit is not sharp either. | held |
| E26 | A process that exits is started again, except a client that exits with 0. Clients get no faults. | guide | held | held |
| E27 | A panic or abort is no finding after the process's own disk call has failed. | guide | held | held |
| E28 | The listed calls are `unsupported`: exit status 2, no stop for `--first`, an error in JUnit, and the history is still checked. | guide | held | held |
| E29 | "An unsupported system call is neither a pass nor a bug" (`docs/promises.md`). **Original:** a program that "fails at once" after `ENOSYS` is `unsupported`. 7d59164 made that "within a millisecond ... whatever the cause". | promises | **broken** in both forms: executables-20 | held |
| E30 | A false `always` or a reached `unreachable` is a finding. `sometimes` is a probe. | guide | **broken** for a line that cannot be parsed: executables-21 | held |
| E31 | `build`, `read_only`, `args`, `env`, `directory`, `files`, `text_files`, names, placeholders, settings and the limit of 16 machines. | guide | held | held |
| E32 | `upgrades`, `finish_upgrades`, `warm_up` and `damaged_disks`. | guide | held | held |
| E33 | `[redis]` gives "ready-made clients, with a linearizability check", with `port`, `password`, `swap` and `value_bytes`. | guide | **broken**: executables-21, executables-2. Lost writes and wrong values are found. | held, by the corrected check |
| E34 | A machine looks like Linux 5.10 with two processors and 8 GiB, with SSE4.2 and AES but no AVX. | guide | held | held |
| E35 | "A sync blocks only its own thread." | guide | held | held |
| E36 | A build's ID is the hash of every program, library and file, and it replays without them. `library_path`, `libraries` and `REPRISE_RUNTIME` work. | guide | held | held |
| E37 | `verify FINDING --system` checks a fix. | guide | **broken**: executables-1. An honest fix and no fix are judged rightly. | held |
| E38 | Stacks have source lines. `--debug-at` stops gdb in the program. | guide | held | held |
| E39 | The five examples run, and "No two runs of a seed differed" (`docs/results.md`). | results | held | held |
| E40 | reprise tests "the program that you ship". | guide | **broken**: executables-27 | **broken**: review-222 and review-223, by their reproductions in `tests/audit` |
| E41 | In `examples/published`, "each test fails, and shows one defect", and each plan shows its failure. | guide | held in one run: 7 tests and 10 plans. It takes minutes to compile. | held: 7 tests and 10 plans |
| E42 | A hunt searches for 40 seconds, and keeps its results in `.reprise`. | guide | held in one run | held |
| E43 | "A 32-bit call from code that was generated at run time is stopped, but shows as a crash" (added by 67efbc5). | guide | True as written, and a false alarm: executables-25 | held: it is stopped before it reaches the real kernel |
| E44 | A farm can hunt a build of executables, which cannot leave its sandbox (`docs/promises.md`). | promises | not checked | held: the same seeds failed as in a local hunt, and no real file was read or made |
| E45 | The costs and the counts of bugs found, in the README and `docs/results.md`. | README; results | not checked | not checked |
