# A hang needs evidence, and CPU time is none

## The problem
A C program that computes for nine seconds and then serves was a `program_hang`, and one that computes for two passed. Where the line lay depended on the machine
([SIM-6](bugs/sim-6-spin-depends-on-the-machine.md)). The loop's name came from a search that also went by time ([review-393](bugs/review-393-slow-ring-of-tail-calls.md)).
A handler that was too slow to reach its count of instructions in a minute was a `spin`.

## Rules that were considered
Only the last was built. Each of the others was dropped for a small program that it gets wrong.

| Rule | Gets wrong |
|---|---|
| A hang is so many turns with no system call | Any longer computation. Nine seconds is 4 billion turns of the reported loop, and about 30 billion of a tighter one. |
| A hang is a thread that still computes when the run ends | The same, and each run of a real hang takes minutes. |
| A hang is a loop with no way out of its own function | `for (;;) work_or_finish();`, which is every server's main loop. |
| A hang is a loop whose indirect jumps were only seen to stay inside it | An interpreter, before it reaches its last instruction. |
| **A hang needs evidence; the rest is `unsupported`** | See "What is left". |

## What was built
Every loop's turns are counted, except a loop that steps through memory at each turn and so must end. Those are the tightest loops of real programs.
A function that never returns has its tail calls counted too. 262,144 turns take 200 µs. Before, a slice grew dearer up to 20 ms, and at that price the reported program would
have needed 275 simulated seconds. Now only a thread that is known to be stuck pays more.

A thread is examined whenever the count of slices since it last waited doubles (`kernel/hangs.rs`):

1. **No way out.** No path from where it is reaches a system call or a preemption point, through callees and its real callers (`kernel/ways_out.rs`). That is a proof, and the frame that cannot return names the loop.
2. **It repeats.** It is run a turn at a time for a thousandth of its count. If its registers and all its process's memory come back, and no other thread could run, that is a proof too.
   This is what finds a ring in a list, the probing of a full table, and a record of length zero. The turn with the highest stack pointer names the loop.
3. **Only tail calls through pointers could lead out,** and none has in 2^33 turns. This is no proof. It keeps rings of function pointers and of `longjmp` as findings.
4. After 2^35 turns with none of these, the run is `unsupported`, and names the loop.

The search that overwrote return addresses and planted breakpoints is gone, and so are the timing of the machine (`pace.rs`) and the leaning of a replay towards its recorded verdict.

CPU time is a backstop: 60 s for one event, and 240 s for a counted handler or for a run's long computations together. It gives `unsupported`, unless proof 1 holds where the thread stopped.
A check does not compare such a run with another, since that would be a false mismatch.

## Two false passes that this brought
- `volatile int x = 1; while (x);` passed in a program of one thread. Such a loop gets a preemption point in place of a count of turns, so nothing examined it.
  Now a thread that spins for 64 slices, with no system call and no other code able to run, is watched a preemption point at a time, and proof 2 applies.
  A handler for SIGTERM could set the flag, so with one there is no proof.
- A run could end before any rule had judged a loop. Now the kernel announces each stretch of 64 slices with no system call, and the calm is lengthened until it is over (`checks/computations.rs`).

| At the planned end, with a thread still computing | Result |
|---|---|
| `unsupported` at once | It refuses a correct recovery that began late, and misses a crash at the computation's end. |
| Wait until no thread computes | A correct program that runs one job after another never passes. |
| **Wait for the computations that have begun** | Chosen. The wait ends after 60 s, since a polling loop never reaches rule 4. |

## A third: spinning beside other code, with no client
`while (flag);` passed whenever another thread slept in a loop, or an alarm was set. It is also what an idle worker does, so it cannot be a finding.
With clients, `liveness` decides. Without, nothing did. A handler's own system calls, and `sched_yield`, hid such a loop too.

| Rule for a system with no client | Result |
|---|---|
| A hang after so many seconds | Blames an idle worker. |
| `unsupported` unless it makes a system call within a minute | Refuses a worker whose jobs come and go through memory. |
| It is alive if it changes memory | Passes `while (flag) spins++;`. |
| **It is alive if it changes memory and then only repeats itself, twice** | Chosen (`kernel/polling.rs`). A thread that repeats itself stirs only by other code's doing. Anything else is `unsupported` after a minute. |

Memory is hashed only while the run is being lengthened for that thread, so other runs pay nothing.

## A fourth: a hook in the loop
A hook is a system call to the simulator, so each one ended a thread's silence, and no rule ever examined its loop. Five endless loops with hooks in them all passed.

| Rule | Result |
|---|---|
| A hook is a preemption point, as a lock is | A loop that counts for ever would be taken for an idle worker, and pass beside any client. A long recovery with an `always!` for each record would grow dearer with every slice. |
| No hook is a system call | `while buggify!("attempt.fails") {}` would be a hang while a story makes the site fire. |
| **A hook that does not fire is no system call, and 1,024 in a row are a slice of turns** | Chosen. Such a loop has the rules of the same loop in production. A hook is still a preemption point, so other runs keep their traces. |

Proof 1 follows the code through a hook only if the call's number is loaded just before it, which `reprise.h` and the Rust macros now ensure. Go makes the call through its library, so its loops need proof 2, or are `unsupported`.

## What is left
- A worker that counts its idle turns, and never makes a system call, is `unsupported` in a system with no client.
- A loop that makes other system calls, such as sleeps or readings of the clock, is taken to be alive, as any event loop is. Only clients can show that it does not serve.
- Rule 3 blames a correct machine of tail calls that has no visible exit in any state that it passes, and runs for over 8.6 billion turns, unless [its data point to one](bugs/kt-41-long-machine-of-tail-calls.md).
- An endless loop that has a way out and keeps changing something, such as a count of the links in a ring, was a hang after 5 s. It now fails `liveness` or is `unsupported`, after a minute or more of CPU.
  Nothing tells it from a search that will succeed.
- A handler's endless loop that only waits for memory or the kernel was a `spin` after a minute ([review-210](bugs/review-sim-210-slow-endless-loop.md)). It is now `unsupported` after four, and is still named.

## Wrong guesses
- The proof first stopped at every count, since it could not read the [relays](patches-that-are-safe-when-wrong.md).
- Making every trap free in simulated time ([review-491](bugs/review-491-inline-calls-trap.md)) made a three-second wait in `for (;;) {}` take 200 s on a busy machine. A trap in a loop that only waits is charged again.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

**A `spin` is judged by work.** A handler may execute 40 billion instructions, which ordinary code does in about 5 s. A few slow instructions count as several.
If a handler takes about 0.4 s of CPU, its run is made again with every instruction counted, so the verdict is the same on any machine. A run
that has not reached that count after four minutes of CPU, as when its loop mostly waits for memory or the kernel, is `unsupported`. The search for the loop's function goes by time, so a loop that
would soon have ended may get another name elsewhere. Executables have their own rules.

### Endless loops

A thread that stays in a loop gets the same verdict on every machine. A hang is named by the function that holds the loop.

| The loop | Verdict |
|---|---|
| No path leads from it to a system call, and no alarm is set | `program_hang`, within about two simulated seconds |
| The process comes back to the same registers and memory, and no other thread or alarm could run | The same |
| Only a tail call through a pointer, or a `longjmp`, could leave it | `program_hang` after 8.6 billion turns, or 6.5 simulated seconds |
| It repeats itself, yields, or polls a flag or uses locks, while another thread or an alarm could run | It may be idle. If the system has clients or a history, only `liveness` can fail. Otherwise it has a minute after the run's end to make a system call, or to do two jobs that other code gives it, or the run is `unsupported` |
| Any other | It goes on. After 34 billion turns, or 26 simulated seconds, the run is `unsupported` |

A run does not pass while a thread is in any other long stretch with no system call. Its calm is lengthened until that has ended or has a verdict,
and after a further minute the run is `unsupported`. That is also the verdict on a lone thread that polls a flag and has a handler for a signal such as SIGTERM.

Turns are not counted in generated code, in recursion, in a function that uses AVX or has no unwinding table, or in a loop that steps through an array or is too short to rewrite. Other threads cannot run meanwhile.
A run is `unsupported` once one event has taken a minute of CPU, or its long computations have taken four.
