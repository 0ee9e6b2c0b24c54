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

## The first tier, without root
As an ordinary user with an empty home, all 1,305 tests passed. At a load of about 130, compiling took 2,400 s of CPU, the fixtures 2,565 s, and the tests 1,632 s.
That is 51 s on 32 cores, but 14 minutes on two. **It has not been timed on an idle machine.**

The longest test took 361 s there, and 243 s in CI, so two minutes were out of reach on any machine. It makes 400 runs that panic, and the driver read the whole build again after each.
The null address that ends a stack is reported relative to where the build was loaded, so it differed in each process, and always missed the cache of source lines.
With that alone mended, 200 such runs cost 10.6 s of CPU and not 75.9. Every hunt that meets a common crash gains as much.

## CI's last hundred seconds
In two logs of 1,065 and 1,089 s, the tests ended 88 and 87 s before the script did. Two steps ran on.

| Step | Why it was late | Now |
|---|---|---|
| The database's check, 81 to 88 s | It began after the tests, to have the machine to itself. | It runs beside the compilers, at a higher priority. Its disks are in memory. At a load of 120 it passed in 96 s. |
| Six of the store's zoo bugs, 293 to 355 s | It began after the acceptance tests, and compiles one bug after another. | It begins with them, at a lower priority. |

We did not give the tests more threads, or run both groups at once: either would make time limits likelier to fail. The 22,300 s of CPU alone are 700 s on 32 cores.

## The slow tier, in pieces
`scripts/test --all` has still not run as one command. Its pieces, other than the farm's, ran at a load of about 130.

| Piece | Result | CPU |
|---|---|--:|
| The store's 51 slow acceptance tests, with five earlier programs to compile | Passed | about 3,000 s |
| The other 12 slow tests | Nine passed. Three, of endless loops in executables, were stopped before they ended. | Not measured |
| The zoos: 147 bugs of the store, 4 of Raft and 11 of OmniPaxos | All but two were proven. | over 9,200 s |

- `count-has-no-time-limit`: the clean store met a declared bug under its plan. With quicker reads and a shorter time limit, it fails under 16 of 16 lucks, and only with the patch.
- **`retries-swamp-a-slow-chain` is not proven.** With only its own two properties reported, its plan passes under 512 lucks. It breaks `efficiency` under 1 of 144, for a reason that we did not read. Ten harsher plans passed under three lucks each.
  So did 300 random ones with a retry every 100 ms and slow jobs, syncs, disks or links. [The head's deadlines and small window](deadlines-at-the-head.md) probably bound the harm now, though we did not take them out to see.
  A patch that breaks no promise proves nothing, so it has left the zoo for [`real-bugs/`](real-bugs). The rule that it removes stays in the store, and a story now checks it.
- Three proofs hang by a thread: `backlog-is-sent-too-late` (1 of 224 lucks), `boot-keeps-longer-stale-log` (1 of 240) and `damaged-copy-fills-disk` (1 of 368). The limit is 512.

On d795caee all 147 of the store's zoo bugs were proven, in twelve lanes and eight minutes. With its steps in the new order, `scripts/test` took 936 s from a fresh clone of 18332c70, beside two compilations.

## Compiling less for the acceptance suite

The simulator's three crates cost 152 s of CPU to compile, and each slot compiles them again. Their code is spread thinly: sorting is 14% of it, B-trees 13%, and decoding plans and profiles about 15%. So we left the code alone, and changed three things:

- The `tickets` package is linked about fifteen times, and now without link-time optimisation. The store's builds still check that an optimised build's ID is the same in any folder.
- The patched builds of the store and of the testbed are incremental, so they share a slot with the zoo.
- The zoos, the tutorial and the packages begin once the fixtures exist, and so no longer end last.

From a fresh clone on 32 cores, with other work confined to four of them, `scripts/test` took 1,050 s and 23,900 s of CPU. It had taken about 1,400 s. The counts were also renewed in between, and the changes were not timed one by one.

| Step | CPU seconds |
|---|--:|
| Compiling the test programs, the release programs, the fixtures and the acceptance suite's builds | 2,540; 1,590; 2,520; 1,980 |
| The crates' tests; the acceptance tests | 6,230; 5,970 |
| The rest | 3,080 |

Ten minutes allow 19,200 s of CPU with no core ever idle, so that goal is still missed.
