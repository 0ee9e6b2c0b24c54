# Generated code that cannot run where it is

**Problem.** A page of generated code whose bytes hold the opcode of `cpuid`, `rdrand` or an approximation never runs freely, since a jump may land anywhere.
It runs from copies, which end at the first jump. Each jump left the guest, and each return to such a page faulted. That was two thirds of a run of Node.

| Option | Verdict |
|---|---|
| Let the page run if a linear decoding finds no such instruction | A jump into the middle of one would show the real processor |
| Patch the page | A compiler reads and changes its own code |
| **Link the copies through a table, and copy harmless code too while the thread keeps coming back** | Chosen. See `memory/copies.rs` and `links.rs` |

It was not timed by itself. In a replay of ZooKeeper, faults and their signals fell from 18% of the samples to 7%.

After that, a return from the program's own compiled code to such a page still faulted, since the return address must be the true one. A long run of Node has about 15,000 such faults,
which are 9 to 12% of its time. Copies are 20% of the time that ZooKeeper spends in its own code.

## Copying the program's own code too

In RabbitMQ such faults were 45% of the samples, and their signals' returns another 9%. So compiled code now counts as harmless too, and a short call into the runtime stays in copies.
Packing three nodes, which is nearly all the run without faults, took 126 s of CPU before and 65 s after, once each. The kernel's share fell from 52% to 20%.

That was first done in every process, which was a mistake: Node's seeds cost 1.3 times as much, and a run of ZooKeeper 1.5 times, with the same hash. So it now begins after a process's 300,000th fault.
That run of ZooKeeper then took 7.7 s, against 9.4 s with no such copies, and packing RabbitMQ took 76 s. Node was not timed again.

## Linking less often, and more cheaply

RabbitMQ then spent a third of its time making links again. Erlang writes its code through a second mapping, and each store there made the simulator forget all pages of the first.
Packing three nodes took these seconds of CPU, once each, side by side on an overloaded machine:

| Version | Seconds | Gain by itself |
|---|--:|--:|
| Before | 91.5 | |
| Forget only the pages that were stored to | 86.8 | 1.05 |
| Also look copies and links up in hash tables, not trees | 82.1 | 1.06 |

The guess that the forgetting was most of that third was wrong. The rest is probably collisions, since a table has only 65,536 links. A larger one was not tried: each forked child fills its own.
Half of a run is the program's own code, so no such change could make RabbitMQ cheap.
