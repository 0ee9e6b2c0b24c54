# Varying the pace of executables

Computing takes almost no simulated time, and a thread runs until it waits. So PostgreSQL 14.3's `create index concurrently` was over before any update could overlap it, although real Linux shows its race within seconds.
PostgreSQL 12.3's write skew needs three transactions that overlap, and its client sleeps between them. Both were known when this was designed, and the ranges below were chosen with them in view.

Figures are from 32 cores of an AMD EPYC, all busy, where a core is about half as fast as on an idle machine.

## Slow threads
We first meant to charge simulated time for each step of work. But `thread_stall` already stops a thread at a share of its system calls and atomic operations, and a return from a wait is such a point too.
Held throughout a run, it makes computing slow and wake-ups late. As a fault it is also shrunk, explained, and excused by the check of service, none of which a new setting would be.

Runs of 5 s with no other fault, 16 of each, showed the race of the index this often:

| Points that stall, per million | Longest stall | Their product, in µs | Runs that fail |
|--:|--:|--:|--:|
| 0 | | 0 | 0 |
| 5,000 | 3 ms | 15 | 4 |
| 20,000 | 3 ms | 60 | 15 |
| 5,000 | 30 ms | 150 | 15 |
| 100,000 | 2 ms | 200 | 16 |
| 20,000 | 30 ms | 600 | 1 |
| 100,000 | 30 ms | 3,000 | 0 |

So the fault was enough, and the search had only drawn it too thinly and too briefly. What matters is the product, since with too much no work gets done.

| Search | Default hunts of 120 core-seconds that find the race |
|---|--:|
| Before | 1 of 16 |
| Stalls behind the faults of 40% of random plans, with their share and length drawn apart | 8 of 16, the soonest after 29 |
| **Their product drawn from 30 to 250 µs; alone in 25% of random plans, and behind 25% of the rest** | Not measured over whole hunts |

A run of this system costs about four core-seconds, and a hunt first spends 20 on a reference seed. So it makes only some twenty short runs.

## A client's pace
A sleep cannot be cut short, since a client may sleep to outlast a lease. Nor can its clock run faster than the servers'. But Linux may run any woken thread late.

| Option | Runs that show the write skew |
|---|--:|
| Nothing | 0 of 16, of 60 s each |
| All timed waits end on a common beat ([the patch](pace-beat.patch)) | 0 of 14, of 15 or 20 s each |
| **Some threads are often late, and others never, by up to 3 to 300 ms** | 5 of 80, of 60 s each |
| Slow threads on the server | 3 of 32, of 60 s each |

The beat makes transactions start together, but this bug needs one that begins after another has committed, while a third stays open. So threads must differ in speed.

**Hunts did not improve:** 3 of 16 found it within 120 core-seconds before, and 1 of 16 afterwards, which is within the noise. The bug needs the first write of a key, and the client makes two new keys a second by its clock.
Only a small share of those can fail at any pace, and the other 80 transactions a second are what a run pays for. Lateness stays since it is cheap, and since nothing else makes a client's own threads overtake each other.

## Many test commands
The simulator has room for 127 processes, which is eight for each of 16 machines. A smaller system now lends the rest to its test commands in a quarter of its runs.
A crowd is followed by a longer rest, so that there are no more starts a second than before. Its gain was not measured.

## Long runs
The variant `minutes` has a share of 6, and mostly runs seeds that are cut short at a random time. With a variant's usual shares, 1,500 short runs of a trivial program had none that restarted it after 70 s.
Its gain on real systems was not measured.
