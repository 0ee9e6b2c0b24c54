# Stopping a thread between any two accesses to memory

## The problem
A thread could be stopped only at a system call, an atomic exchange or a turn of a spin loop. So a lock that is a load and then a store passed, and so did SQLite's
race between a checkpoint and a reset of its log. A stop must be an entry of the plan, fall at the same place on any processor, and cost other runs nothing.

## How to stop there
Only the last was built. The costs of the others are estimates.

| Option | Why not |
|---|---|
| Count retired branches | Emulators and many virtual machines have no counters, and the sandbox forbids them. |
| A countdown before every access, when packing | Every run pays, and a build grows several times. |
| Step with the trap flag from a preemption point | Microseconds for each instruction, and blind: it does not know which accesses matter. |
| Breakpoints at chosen instructions, with page faults to learn them | Nodes share code pages, a hot instruction traps at each visit, and a page is too coarse to show sharing. |
| **Run from copies that log each access, only while the fault is in force** | Chosen. |

The copies already existed, for generated code that hides `rdrand`. A watched copy adds 13 instructions before each access that is not through `rsp` or `fs`. They log the address and the site,
and leave if the site's byte in a table of alarms is set. No page of the program changes, generated code is covered, and an emulator needs nothing special.
The rewriter's stubs are copied too, but stop only where an original instruction began, so an exchange stays whole.

Copies outlive a run and alarms are shared by all nodes, so neither may show. The log is therefore read only when it is full or the thread has a real exit.
An instruction that cannot be copied (x87, AVX) sends the thread back to its own code until its next exit.

## Where to stop
- **Sites are shared if a value passed through them:** one thread stored a word and another loaded it. Counting every conflict would add each site that fills memory from `malloc`.
  That still leaves several hundred in SQLite. One stall in four comes up to 16 accesses later, for a use of an object that only its destroyer will share.
  This rule missed threads that each store before they load, so those sites now count too, or get a smaller share outside static data: see [linux-2](bugs/linux-2-races-never-tried.md).
- **Sites are drawn, not accesses.** A chance for each access spends all stalls in the hottest loop. Every 65 ms a few sites are drawn, by a hash of the fault, the period and the site.
  The nth visit in an event stops with a chance of 1 in n + 1.
- **The search names sites.** A fault that learns as it goes misses a race that happens once in a process's life. So `thread_races` keeps the sites of earlier runs, and prefers
  those that were *contested*: while a thread was stopped there, another used the same word. It adds kills, which give new lives and tear what is in mapped files.
- **The shrinker names sites too.** A list of exact stalls would not survive the loss of any other fault. A short list of sites strikes more often than the original did, so the failure gets likelier as it shrinks.
- **`verify` forgets them.** An edit moves instructions, and a plan that stalls nothing would pass for a fix.

## Results
Core-seconds for the default hunt with `--first --no-shrink` on one core, at 8e2e5c68, on a machine loaded three to five times over. The programs are in `reprise/cli/tests/executables/races`.
"Without" is one hunt of 20 core-seconds with the fault and the specialist off. The programs marked * were not run until the design was finished. Their author also wrote the search.

| Race | Hunts | Median | Range | Without |
|---|--:|--:|--:|--:|
| A lock in safe Rust | 5 | 0.4 | 0.3 to 0.8 | missed |
| C: a lost update | 5 | 0.2 | 0.2 to 0.3 | missed |
| C: check, unlock, act | 5 | 0.2 | 0.2 to 0.4 | 0.4 |
| C: ABA in a lock-free list | 5 | 0.5 | 0.3 to 1.1 | 0.5 |
| C: two threads must stop | 5 | 0.3 | 0.2 to 0.7 | missed |
| C: published too early, once in a life | 5 | 3.7 | 0.9 to 14 | missed |
| C: processes with anonymous memory | 5 | 0.2 | 0.2 to 0.3 | missed |
| C: processes with a mapped file * | 5 | 0.4 | 0.3 to 0.6 | missed |
| C: a kill between two stores to a file | 5 | 0.7 | 0.5 to 1.0 | missed |
| C++: a ring's slot is given back early | 5 | 0.6 | 0.3 to 1.4 | missed |
| C++: a `shared_ptr` is copied while replaced * | 5 | 0.5 | 0.4 to 0.9 | 0.7 |
| C++: a lost wake-up * | 5 | 3.0 | 1.2 to 33 | missed |
| Go: a load and then a store | 5 | 0.2 | 0.2 to 0.3 | 0.1 |
| Go: a map read with no lock * | 5 | 0.5 | 0.4 to 0.5 | 5.9 |
| Java: a lost update * | 3 | 17 | 4.2 to 30 | not run |
| SQLite 3.50.4 | 10 | 57 | 18 to 150, and one miss at 200 | not run |

One rule came after the marked programs in C, C++ and Go had first run: that a store to a mapped file is shared. It was made for the kill between two stores.

Every correct twin passed, SQLite 3.53.4 for 120 core-seconds of `thread_races` and random plans. With only this fault, 40 seeds each of Redis, PostgreSQL and etcd and 20 of ZooKeeper passed, with no mismatch.

**The specialist by itself.** Without it, the race that happens once in a life took 17 core-seconds in one hunt, and was missed in two of 30. For SQLite it gains little: with no other specialist,
five hunts took 24, 26, 45 and 52 core-seconds, and one missed at 50. The preference for contested sites and the late stalls were not measured by themselves. The table below suggests longer stalls as the next thing to try.

**Cost.** A run of SQLite that is watched for half its length took 0.79 s against 0.44 s. Six seeds of etcd took 26 core-seconds with only this fault, and 15 with none. No one function dominates:
reading the log is 6 to 11%. So the fault is in 30% of seeds. A run without it makes one more call for each event, which was not timed.

## Wrong guesses
- Short stalls seemed as good as long ones, and cheaper. These are the runs of 12 that showed SQLite's race, each with one unnamed fault for 15 s:

  | Longest stall | 3 ms | 3 ms | 10 ms | 10 ms | 30 ms | 30 ms | 100 ms | 100 ms |
  |---|--:|--:|--:|--:|--:|--:|--:|--:|
  | Sites a second | 1,000 | 3,000 | 300 | 1,200 | 100 | 400 | 30 | 100 |
  | Failed | 0 | 0 | 0 | 0 | 2 | 0 | 1 | 1 |

  Another thread must finish a whole operation during the stall, and must not be stalled itself. The range became 1 to 200 ms, at half the highest rate. Before that change and the specialist, a hunt of 100 core-seconds missed the race.
- Go crashed at once. The copies set `r11` with a helper that knew only the first eight registers, and so overwrote `rbx`. The C programs had not shown it. The conformance tests now also run watched.
- A twin with a mapped file failed after a power loss. It had not synced the file's size, and the disk model then gives the file the length of the bytes that a store changed, which can end inside a word.
  A real file system would keep all of the page or none. The twin now syncs, and a store no longer lengthens a file whose growth was lost.

## Within one instruction
Optimised C++ and Go make `n++` one `incq`, which is a load and a store unless it has `lock`. A stall before it showed nothing.

| Option | Why not |
|---|---|
| Copy it as a load, an operation and a store | A thread leaves its copy when it stalls, so the loaded value would need a home that signals and `fork` know of. |
| Interpret it | An interpreter of 16 operations and their flags. |
| **Read the operand at the stall, and put it back just before the instruction runs** | Chosen. No other thread runs between the two, so this is exactly an early load. It costs other runs nothing. |

Correct programs rely on no interrupt falling inside an instruction. So the load is forgotten if the thread takes a signal, or if any thread calls `membarrier` or changes a mapping, and a thread that is kept to one processor makes none.
The first version failed the correct twins: a stub begins with its own unlocked `dec`, and the rewriter drops every `lock`. The prefix is now read from the file.

## Its cost, again
**Spin locks.** One seed of a program with `pthread_spin_lock` had not ended after 20 s. The watching was blamed, wrongly. The rewriter took both jumps of that loop for preemption points,
found no room for them, and made each a trap, so any stall of the holder cost two signals for each turn of the waiter. A loop with one test and a `pause` now gets no further point.
Four seeds take 0.26 s, against 0.18 s with `preempt` in place of the fault.

**Python** was measured at 0.56 of aa1cdfea's runs, and this fault was blamed for that too. Three hunts of 15 core-seconds, side by side, made 27 runs with aa1cdfea, 30 with the fault and 31 without.
Copies and their log were about 7% of the samples. The earlier hunts had run eight minutes apart on an overloaded machine.

**A busy program** does pay: watching was about half of a seed of PostgreSQL that had the fault. The search charged its specialists by events, so it took such a run, and one with many boots, for a cheap one.
It now also charges an event for each 1,000 turns of loops, preemption points and watched accesses. Those counts are the same on any machine, which CPU time is not.

## Not done
A loop in generated code that only computes until another thread ends it is still `unsupported`. Copies could count its turns, but all generated code would then have to run from them in every run.
While a thread is stalled, the others stay watched, and one that uses up the period's accesses waits for it. So the new stalls do not themselves leave such a loop spinning.
