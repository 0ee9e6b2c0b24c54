# Tiers of tests

## The problem
The one test command took over 20 minutes and needed root. It started every test program at once, and tests compiled their fixtures inside their time limits.

## Where the time went
CPU seconds, on a busy machine, without the acceptance suite:

| What | CPU |
|---|--:|
| Compiling the test programs | 1,780 |
| Compiling the release programs | 1,320 |
| Compiling eight fixtures | 990 |
| Running 1,533 tests, with the builds that stories make | about 3,900 |

The guess had been that some tests were very slow. Few took over 100 s, and most of those were compiling. So the tiers go by what a test needs,
and the saving comes from compiling less: CI proves six of the store's zoo bugs a day, and not 58. The cost is that a plan can go stale until `--all` runs.

## Fixtures
nextest gives each test a process, so a `LazyLock` would make its build once for each test. `tests/fixtures` keeps each build under a digest of its sources' change times.
nextest's set-up scripts are experimental, and would compile the driver again with other features. An ordinary test with the highest priority, which asks for every thread, does the same job.

## What failed
- With the machine at a load of over 200, 18 of 82 acceptance tests timed out. They all started at once, and ran at a niceness of 5, so that the store's nodes would win, and so did all other work on the machine.
  The nodes are now raised instead, and the tests that hunt take three threads each.
- One of those 18 was taken for load, and was a bug: connections had grown, and a long run of a correct system failed `memory`.
- Once that was fixed, the same test still timed out at a load of 140: its longest replay takes 50 s of CPU, against a limit of 120 s. It now has the nodes' priority.
- The store's tests chose ports by process ID modulo 100, which can collide once each test is a process. One failed in its set-up, most likely for that reason. Ports are now reserved.
- A farm stayed ready on a disk that its test had filled once, and recorded 3,000 more seeds, so room had come back. The likely source is SQLite's log. The test now keeps the disk full.
- Four acceptance tests of building took over their 400 s for one compilation, at a load of 140. Those now have the fixtures' limit.
- Plain `cargo nextest run` covers only the default members. The simulator's crates cannot be among them, since their feature would put `buggify!` into the real store.
