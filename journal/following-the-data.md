# Explanations that follow the data

**Problem.** An outside trial of 355af21 found that `explain` led to the cause of three deep bugs in ten. It followed
causal links between handlers, and said nothing about the key that the violation named or about what a power cut had lost.

**How to learn which data matters.**

| Option | Why, or why not |
|---|---|
| A new API by which a system tags messages and writes with keys | Exact, but useless for an unmodified executable, and few teams would do it. |
| Match the violation's words against the trace's descriptions | Misses disk writes, and messages described as "entries=1". |
| Also search the raw bytes of every send, write and read (chosen) | Needs nothing from the system. It cannot see through compression or TLS. |

The search runs inside the build, since sending every payload to the driver would multiply the trace's size. A large
number is also searched for in little-endian, big-endian and LEB128 form. That did nothing for the ready-made clients at
first, because they wrote 1, 2, 3. They now write values from 700,000,000 up.

**Which unsynced change a failure needs** is an experiment: the plan runs again with that one change kept. A torn write
uses up random draws, so keeping it would have changed the fate of later changes. The simulator therefore still makes those draws.

**Source lines.** `#[track_caller]` on `send` would name the one helper through which a system sends everything. The second
pass instead walks the stack for the forty or so events that are shown. The lines come from a copy of the source inside the build. The
working tree would be wrong for a patched build, and for any finding older than the last edit.

**One screen.** Every printed row has a weight, and the short form drops the lightest until 48 lines are left. So the
short and the full form cannot disagree.

**What failed.**
- A key's history began at the last request that caused a write. For a value, a later compare-and-swap that merely
  mentioned it became the start, and the real write was cut off. Overlapping requests now count as one.
- Each extra log line of an event first weighed 0.4 of the next, to quieten the `raft` crate. That dropped chainkv's line with
  the lease wait, which was the bug. The factor is now 0.7.
- Unsynced changes were matched to their calls by text alone, so two equal renames both pointed at the later one.

## Blind reading

Twenty bugs that this work was not developed on: 8 in chainkv, 4 each in the raft and OmniPaxos examples, and 4 in the `chainkv` executable.
One reader saw only `explain --full`. Another saw only 355af21's explanations, which cannot run an executable. A third marked both against the patches.

| Explanations | Right | Partly right | Wrong | Right, if borderline answers do not count |
|---|--:|--:|--:|--:|
| New, 16 bugs in handlers | 15 | 1 | 0 | 14 |
| New, 4 bugs in the executable | 3 | 0 | 1 | 2 |
| 355af21's, the same 16 | 10 | 5 | 1 | 8 |

The one-screen form was not read blind. Its median is 48 lines, and it took a median 0.9 s with eight jobs on a loaded machine, and 2.9 s at worst.
The old explanations had 85 to 179 lines, and the full new ones 98 to 642. The executable's four were written by someone who had just added source lines to its traces.

Both misses lacked a step that left no trace: a log read that was silently dropped, and an output buffer that passed from one connection to the next.
