# Aiming faults at an executable's code

## The problem

Hunts of ordinary executables missed real bugs that a script shows at once. A spike showed why: runs cannot become much cheaper, but faults can be aimed.
It stopped one thread at one basic block, and perhaps killed the node. Alone, that found etcd 3.5.1's skipped write in 17 core-seconds, which the search had missed in 1,900.
The spike knew both of its bugs' causes, filtered functions by the name of etcd's module, and kept its traps in global state.

All figures here are from a machine that eight builds were sharing, where a run cost about twice what it does on an idle one. Few trials stand behind each. **The causes of etcd's and SQLite's bugs were known while this was tuned.**

## How to stop a thread

| Option | For | Against |
|---|---|---|
| Watched copies, as in `access_stall` | No byte of the program changes. | A fault that waits for a rare site makes the whole wait several times dearer. Not built. |
| Traps in the pages that all nodes share, as in the spike | One write serves all nodes. | The sandbox has no such pages, and a trap can outlast its run. |
| **Traps in each process's own mapping** | It is the same in the sandbox. Waiting is free. | Nodes that run a program with a fixed address still share its code. |

The third was built. Whoever meets a trap takes it out, and those that still want it put it back before they run. So no node has to step over another's trap.
A trap goes only at the start of an instruction in a function with an unwinding table. If a program is seen to read one, the run that confirms a failure has none in that file.

Sites are listed with watched copies, and not with a trap at every block. That needs no analysis of blocks, changes no run, and says which sites are atomic or shared.
An I/O call with a hash of its stack is one more sort of site, so Java and Python need no fault of their own.

## Which sites, for SQLite's lost commits

The window has one shared access. Ten stalls there showed the bug in 0 of 6 runs at 5 ms, 4 of 6 at 15 ms, 1 of 6 at 40 ms and none at 120 ms. So a stall at the right site works about one time in twenty, and only at some lengths.

| The specialist alone, with the hunt's early random plans | Core-seconds |
|---|---|
| Functions take turns, and each stall has its own length | 16, 39, 58, and two misses at 60 |
| Shared sites have their own pool, and half of the picks treat all sites alike | 15, 24, 49, and two misses at 60 |
| A plan's stalls have one scale of length, and go back to contested sites | 31, 36, and two misses at 40 |

**None of these differences is beyond the noise, and all are far from the spike's 3.6.** A count showed why: only 16 of the first 100 runs were sweeps, with 5,845 stalls, of which four were at the right site.
Over 40 were the random plans with which every hunt begins, and the rest were kills and censuses.

## Which kills, for etcd's skipped write

The first version missed it in three trials of 150 core-seconds. A kill at the very site showed the loss only seldom:

| Load around a kill at the right site | Runs that fail, of 8 |
|---|--:|
| The profile's, with or without more writes | 1 |
| A window of load just before the stall | 1 |
| No load from the stall until after the restart | 1 |
| **Both** | **5** |

The others can save half of an update only if they have something to save, and further writes then hide the loss. So kills now come with both.

etcd has 208 steady atomic sites, 3,599 shared and 7,199 others. Of the atomic ones 82 are in gRPC, and about four lie in the window. No filter by name is general.
So most kills go to packages that have been seen on the stack of a sync.

With the load and that choice together, three trials of the specialist alone found a stale read in 92, 117 and 150 core-seconds, after 30, 44 and 82 runs. They were not shrunk. One plan has a kill at the known site.
The two changes were not measured apart in whole hunts. A default hunt gives this specialist about a fifth of its time, so it will need several times as long.

## Default hunts, with all of this

| System | Result |
|---|---|
| SQLite 3.50.4 | One find in five trials of 60 core-seconds, at 27. The first version had 36, 37 and 37, and the old search 48 in one trial. **No gain is shown.** |
| Debian's etcd, with one member and with three | The same two findings about watches, in one hunt each of 297 and 280 core-seconds. Over a third of the runs ended with them. |
| HashiCorp Raft | Nothing in one hunt of 285. |

The old search was not run on the last two.

## Kills at an answer

The tokio ledger acknowledges its log before it is synced, and hunts missed that in 243 core-seconds. With kills at an answer, three default hunts found it in 29, 34 and 39, each by such a plan. The ledger without the bug passed 514 runs of that specialist.

The first version killed all nodes at the very moment of the send. A test with one node showed that a power loss takes the answer with it, so that no client ever hears the promise. The node that answers now dies up to 20 ms later.

## Kinds of message

A kind could be learned from which bytes vary on a connection. But then its name would depend on the runs that a process had seen, and a plan or a corpus could not keep it.
The trial run could learn a fixed list, but it sees no snapshot and no second election. So a kind is a function of the first bytes alone, and the search learns which kinds occur. Its gain was not measured by itself.

The SDKs' guidance and the tips for roles and settings were not measured either.

## `verify`

An edit moves instructions, so an exact site would pass any edit for a fix. Variations use `FUNCTION+*` on both builds, which favours neither. Jittering the offset was rejected, since variations would adapt to the old build's layout.
That was not enough: an edit that moved the race into a new function, and kept the old one, passed for a fix.

| Option | What was wrong with it |
|---|---|
| Count only stalls that name no code: `*+*` for an instruction, and `*` for an I/O call | An edit that took all I/O out of the window passed for a fix. In a large program such stalls seldom hit the window, so a true fix was inconclusive. |
| Sweep the sites that a census lists, where they differ | A census sees only accesses. The window between `unlock()` and `lock()` has none of the program's own. |
| Sweep the changed functions | An edit to data, such as a level of logging, changes no function. Nor need the function that holds the window change. |
| **Sweep the changed functions, and those on the stalled thread's stack** | It costs a run for each site that runs, times the variations that catch the old build eight times. |

Some function runs from one end of the window to the other. If the edit left that function alone, it was on the stack of the old stall, and the sites on either side of that call stand for the rest.
An edit may also turn a call to another function that was there all along, so a function that only the new build runs counts as changed. A second reading found that.
Functions are matched by a hash of their code without addresses, so a program needs no symbols, and a renamed function is no change.

A script's window has no site, and the interpreter's own functions say nothing of it. So there an `access_stall` stands in on both builds, and a true fix is inconclusive unless that catches the old one.
An interpreter is known by its file's name or by generated code. One that has neither is swept as if it were the program, which is weaker.
