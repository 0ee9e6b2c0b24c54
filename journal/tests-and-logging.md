# Simulations as tests, and other people's log lines

## Where a test runs its system

Regression plans used to run inside the test's own process. That has no traps and no second run, a
hang or an abort takes every other test with it, and the failure was one line with nothing to replay,
since a test binary is not a build. The options were:

1. Stay in the process, and add shrinking. Quick to start, but with all those gaps; and a system whose
   reaches for the real world are answered needs the linker's wrappers, so it could not be tested at all.
2. Run the installed driver. Little code, but `cargo test` then fails on a fresh machine, or uses a
   driver of another version.
3. Link the runner, triage and explain, and compile the real build from the test.

We took the third, and did not build the others. It leaves out the campaign crate, and with it SQLite.
Its price is a second compilation: a new package's first `cargo test` took 57 s with 8 jobs on a loaded
machine, 27 s of it before any test began. A failing test of the tutorial, with its shrinking and its
explanation, then took 0.6 s. Cargo's lock was no trouble, since builds have a target directory and a
lock of their own; under nextest, four test processes waited for one compilation.

Regression plans moved to the same harness. Their seven other lucks are now those by which `harden`
scores a plan, where the old check had lucks of its own.

## Stories

A story could have been a closure that steps the simulator, as in turmoil. But then it would be code
outside the plan, which the driver could not replay or shrink. So it is a list of faults, and cannot
branch on the system's state except by role and probe.

A story whose role nobody holds would pass in silence, so each fault must strike under some seed. To
see whether chainkv's stories can fail, we played two on planted bugs. The suspended tail caught
`lease-ignores-suspension` under its first seed. The power cut caught `forward-unsynced-entries`
only under its eighth and last.

## Log lines

The obvious design turns `log` and `tracing` off unless the run is traced. But their macros then skip
their arguments, and `debug!(at = ?host.now())` is a host call, which is hashed and at which a fault may
fall. The traced run would not be the run that failed. So every level is always on, and an untraced run
skips only the formatting. The least of 15 timings of a million calls, in an untraced build:

| | ns |
|---|--:|
| A `log` line that is turned off, as in the obvious design | 0.8 |
| A `log` line | 7 |
| A `tracing` event with two fields | 13 |
| A span, made, entered and left | 27 |
| A `log` line whose argument is a `format!` | 70 |

The first version put waiting lines into the trace before each next effect. But disk calls are
collected late, at the next host call. So a line logged after a sync appeared before it, and appeared
even if the power had failed inside that sync: the trace would have said "saved" of a write that was
lost. Now each disk call collects the lines before it, and a dead process's lines are dropped.

`tracing` keeps a list of its call sites in statics. The search for a leak sets statics back, which
would break that list, so it leaves those alone.
