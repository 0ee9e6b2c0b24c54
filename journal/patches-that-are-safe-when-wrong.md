# Patches that are safe when the rewriter has guessed wrong

## The problem
The rewriter must guess which addresses are jumped to, and which bytes are data. A wrong guess crashed a correct program
([review-223](bugs/review-machine-223-computed-label.md), [review-222](bugs/review-machine-222-table-inside-a-function.md)). Each rule that was added for one shape of assembly broke compiled code
([390](bugs/review-390-cold-cases-taken-for-tables.md), [391](bugs/review-391-loop-before-a-tail-call.md), [392](bugs/review-392-catch-blocks-taken-for-tables.md), [476](bugs/review-476-loops-trap-at-each-turn.md), [491](bugs/review-491-inline-calls-trap.md)).

## Options
| Option | Outcome |
|---|---|
| Patch only single instructions, and trap elsewhere | Tried earlier: 2 to 11 times the CPU. |
| Execute-only pages | Not built. They need protection keys, which the processor at hand and emulators lack. |
| Patch a page only once its sites have run | Not built. One `switch` case that never runs keeps a hot page on copies, which made Node five times as slow. |
| Place each stub so that its distance has traps just where instructions start | Not built. It needs an allocator, and 96 MiB of addresses for each library. |
| **One distance for all jumps, made of traps** | Chosen for jumps. |
| **Confirm a failure without the patches that never ran** | Chosen for reads. |

## Jumps
Every patch is `e9 60 60 60 60`, and `60` is no instruction. It leads to a second jump, the relay, 1.5 GiB further on. Patches do not overlap, so relays do not.
A thread that lands on any other byte traps. If an instruction began there, it goes on in the stub. If not, the run is `unsupported`.

So a missed label costs time and never a result, and the rules about functions that may hide labels are deleted. It also became safe to move an instruction only because its bytes hide
`rdrand` or the like ([executables-18](bugs/executables-18-real-processor-shows.md)), and easy to recognise a patch that the program has copied elsewhere.

## Reads
A patch in a table never runs. So at each new symptom the driver makes the run twice more in a fresh process (`runner/run/confirmed.rs`). In the first, each patch traps once and is noted.
In the second, all other bytes of code are the file's own. If the failure is then gone, the run is `unsupported`. Compiled code loses nothing, since no patch is left out on a guess.

The symptoms are compared and not the traces, because a crash handler such as Redis's prints the code around the fault.
A `lock` prefix is now removed only where direct jumps lead, since that is done only for speed.

## What is left
- A program that reads code which it also runs, as a checksum of itself does, sees the patches in both runs, and is blamed, unless [they had no effect](bugs/kt-40-self-test-is-blamed.md). Only execute-only pages or a full emulator could hide those.
- A changed table that causes no failure is not noticed.
- Under an emulator, what reads as a system call stays patched in the second run, since nothing else would stop a real call.
- A program's data must end below 1.5 GiB, and its code below 500 MiB. It was 2 GiB for both.

## Cost
Each patch takes one more jump. A replay holds 13 to 17 MB more for Redis, etcd and Python, and 35 MB more for Node.

These are the CPU seconds of hunts without faults, loading included, made side by side on an overloaded machine. They include [the counting of more loops](hangs-by-evidence.md), and other changes to the simulator.

| System | Seeds | Before | After |
|---|--:|---|---|
| Redis | 6 | 7.1, 7.7, 8.1 | 6.1, 6.3, 6.8 |
| Python | 6 | 7.0, 8.1, 8.5 | 6.5, 7.2, 7.7 |
| etcd | 1 | 9.2, 10.0, 11.4 | 10.9, 11.2, 13.2 |

At first all three were slower: Redis by 18%, Python by 6% and etcd by 34%. A profile showed that for Redis it was the loading, and that a quarter of its hunt went on examining each test of a flag once for every loop around it.
The gains come from examining each once, and from a cheaper test for loops over arrays, which were not measured apart. etcd is still 12% slower. With faults its seed has 3.5% more events, and the relays are the likely rest.
A direct jump wherever a patch covers only one instruction would save some, but a jump into that instruction would then not trap. It was not tried.
