# A failure that a departure could explain is unsupported

Six known false alarms came from places where the simulator differs from a real machine. Two earlier mechanisms already handled such places, for files left out and for patched tables, each with its own words.
Both now use one record, `Departure`, which a run lists in its outcome. Where a difference could simply be removed, we removed it.

| False alarm | Options | Chosen |
|---|---|---|
| A program checks code that makes a system call, or that was preempted. | See below. | Watch for reads of patches. |
| Under an emulator, a table reads as a system call. | The patch cannot be removed, or a real call could be made. | The same |
| A long machine of tail calls is a hang after 8.6 billion turns. | The rule searched the loop's data for a way out, which fails if the address is computed. | The rule is gone. Such a loop ends, or is `unsupported` after 34 billion turns. |
| A child of `vfork` shares only 4 KiB with a parent that has threads. | Doubting every store of the child would doubt each `posix_spawn`, which sets `errno`. Copying its stores back needs a third copy of the memory. | The parent lends all its memory, and its other threads wait. Only a child that waits is a departure. |
| TIME_WAIT outlasts a reset, and three rare calls on sockets differ. | | The first is emulated, and the others are `unsupported`. |
| Faults strike before a hidden `setup_complete`. | See below. | The trial run waits for it, or the first failure does. |

## Reads of patches

| Option | Result |
|---|---|
| Pages that can run but not be read | They need protection keys, so a verdict would depend on the processor. |
| A run with no patches, whose calls seccomp traps | Nothing would count turns, so a race would vanish and a spin would never end. An emulator has no seccomp. |
| Two kinds of patch, and compare the runs | A self-test fails alike with both. |
| **Run from the watched copies that `access_stall` uses** | Chosen. They log each address and change nothing else. The run that notes which patches run does the watching, so no run is added. |

That run's verdict is not used, so a flaw in the watching cannot hide a bug. A read counts only if the next run still needs that patch.

## A late `setup_complete`

Only a run without faults can show that the call would have come. The trial run waits for any system until it has had 20,000 events, and for one whose files name an SDK until `ready_within`.

That left a busy program whose files nowhere hold the SDK's name.

| Option | Cost |
|---|---|
| Every trial waits for `ready_within` | Four whole runs for each build: by our earlier figures about 16 s of CPU for etcd, and 80 s for ZooKeeper. |
| Search the programs' memory for the name | It misses a program that loads its SDK just before the call. |
| **Make that long run at a build's first failure with faults** | Chosen. A hunt that passes pays nothing, and one that fails pays less than for its shrinking. The ready-made clients and test commands stay idle in it. |

At first a description that states its own conditions did not pay, since it has said when faults may begin. But a compose file's `healthcheck` says no such thing, and a correct program was blamed.
Now it pays too. For a PostgreSQL that rebuilds an index the run costs about 80 core-seconds, which is more than finding its bug, so a failure that had only `preempt` and `thread_stall` is exempt: any busy machine does that to a set-up.

If the call comes, the failure is `unsupported`, and its summary has the line to add.
