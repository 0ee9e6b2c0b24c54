# Auditing from outside

The store, its simulator and its checks grew up together. Three things were done to catch what they
might all get wrong: reading the store against its promises, reviewing each change to a check, and
driving real processes with a checker that shares no code with them (`docs/audit.md`).

## What reading found

No way to lose a write or read a stale value. Six other defects, all since fixed but for a part of the
last. The simulator had reached none: its values are small, and its calm network is fast.

| Defect | Evidence | Fix |
|---|---|---|
| Every read stopped while a probe round took over 250 ms, as each tick replaced the open round. Writes went on, so nothing healed it. | With one member 300 ms away for 5.4 s, no read for 4.5 s. Afterwards, no gap. | 5dcf3aa |
| A batch had no bound and was lent whole, and the real host panics on a message over 64 MiB. | By reading only. 200 concurrent writes of 1 MiB left no file over 30 MiB; it seems to need a slow disk. | 502ee27 |
| Memory was bounded by payload bytes, which tiny keys hardly have. | 1.5 million 3-byte keys: 156 MiB and no checkpoint yet. Afterwards, 95 to 121 MiB. | 50076f1 |
| Each retry of a waiting read was evaluated again, at up to 32 MiB. | By reading only. | 5dcf3aa |
| Log files before a gap were deleted before the gap was known not to be damage. | By reading only. | 3baa564 |
| An HTTP request's body was run as commands. Rot in log that a checkpoint covers blanks the node. | By reading only. | 8ec8578; the second stands |

Also standing: each connection may buffer a megabyte or two of input, with no bound on the total
but `connections_max`.

## Changes to checks

- **a66bbfb, a log is read afresh after damage: as strict.** The check kept its cursor in files that
  had been renamed, whose names were then reused. Now it forgets the cursor and the last checkpoint
  that it saw, so every acknowledged write is looked for again. A store cannot hide behind this, since
  declaring damage that was not injected is itself a violation.
- **390732a, following logs cheaply: as strict at an acknowledgement.** If a node's only log file were
  emptied, that is now noticed at its next batch or the next real recovery, rather than at once.
- **3ea4373, fingerprints: stricter.** Fields that overlapped in one seed are hashed apart. The lane
  is left out, and adds nothing: a gateway numbers requests across its lanes.
- **85b3e4b, the operator does not force after a third wipe: the test was wrong.** All five disks were
  wiped before the operator had seen first boot end, and it forced again, founding a second cluster
  with lower epochs. Nothing is promised after forcing with no intact replica. No check changed, and
  a store that starts by itself on blank disks is still caught. The price: a seed that has three
  disks wiped before it has any chain now passes without doing any work.
- **f845d19, load moved into bursts: within the definition of a seed, and somewhat weaker.** Over 120
  seeds the medians are 32,700 operations, 17,800 writes, 11 crashes, 16 chain changes and 27 bursts
  (24 at the least). Operations are in flight at 97% of crashes, but at only 54% of chain changes,
  where half is required. Background load fell to 6 to 13 a second, a third of what it was, and the
  checkpoint size rose, so a fault that no burst is aimed at meets less. Whether bugs became dearer to
  find was not measured.
- **609cec7, a log cut back below its first file: the check was wrong, and is as strict.** It took
  the oldest file for the one that reaches furthest back, which a later cut and a trim make untrue.
  It still accepts only entries in synced files that stand. The store does recover such a log: replay
  starts afresh at a batch that follows nothing it holds, and a trim keeps a live batch at or below
  the checkpoint. Tried as well: the plan fails on the old check and passes on the new. Ended 1 ms
  after the disputed acknowledgement, real recovery finds every write. With power lost on all five
  nodes 15 µs after it, the run passes.
- **1380290, the late start: the test was wrong.** It compared messages that hold the sender's ticks
  since boot, so it could never have passed. Random draws and arrival times, which are the luck, are
  still compared exactly, and it now fails if there is nothing to compare.
- **c401c50, the testbed describes only 32 bytes of a stray message: no weaker.** The new test is of
  bytes that no description mentions, and a full description kept it from reaching that code. No other
  test's stray message is that long. The tests of statics and uninitialised memory now require the
  source's exact name, but no longer assert the handler.

A second reading found two gaps in the `lease` check. It took the lease's length and
the skew bound from the store's own constants, so it followed a mistaken edit to either. And, like the
store, it measured skew only from the tail.

**e77a46a closes both, and the check is stricter:** its pairs include all the old ones, and its limits
are the same. The store compares each answer's interval with the extremes of all earlier ones, its own
clock included, which covers every pair in any order. One gap remains, found by reading and not
reproduced. The intervals assume that no clock steps during the round. If a member's steps after it has
answered, or the tail's steps back between two answers by less than the 50 ms tolerance, a lease may be
granted though two members were never within the bound, and the check would report it. No read is stale
for that, since safety rests on the monotonic clocks.

A third reading, after transactions, TLS and moving snapshots had come:

- **cd00e01, one timeout and not two: stricter.** It still allows 5 s of slack, where clients are
  promised half a second.
- **9e92466, conformance over TLS: stricter.** Every story is still played without TLS, with the same
  expectations, and the peer port meets 300 silent strangers where it met 100.
- **1634f4a, 16e2c1a and f66567e, the audit's new traffic and faults: stricter.** No limit moved, and a
  seed draws the same faults. The short audit now runs with `background_bytes` 0, so checkpoints in one
  piece meet its faults only in runs by hand with even seeds.
- **3b9e7f1 removed `a_refused_transaction_has_no_effect`: rightly,** since transactions are no longer
  refused. That a spoiled one has no effect is tested by `client.py` and in `fuzz/tests/hostile`.
- **2094629, two clocks that step within a round: the check was wrong, and the new one is looser.**
  The plan fails on the old check. In it one member's clock is read, both step, and then the other's is
  read, which the tail cannot tell from a run without skew. The new check is the same when at most one
  of two clocks moves. When both do, it compares them at any two moments of the round and not only at
  those when they were read, so it excuses a little more than it must. The planted `skew-of-last-answer`
  still fails under 16 of 16 lucks. No stale read is excused: the rest of the check is unchanged.
- **ce14aa2, regression plans on the real build: as strict.** Each still gets its own luck and seven
  others, but other ones. All ten plans also pass under the former eight, so no failure was dodged.
- **9721334, a killed handler's log lines: stricter.** It keeps its assertion, tries 400 crashes where it
  stopped at the first that fell between two lines, and requires four places to be hit.

**Can the check of hot keys pass a bad record?** No, by argument and by trial. The sort only proposes
an order. That the order respects real time is then checked directly, and that it explains every read
by Porcupine, with the value carried from each piece to the next. The existing test had at most eight
operations, so never two pieces; a new one moves each read of 562 operations in turn, and the verdict
must equal that of a different algorithm. Two things do escape it: a key's value from before the run is
taken on trust, and a batch of the last reading that fails part way is repeated and not recorded.

## Choices in the audit

**A relay, not network namespaces.** It needs no root and no packages, and can delay or hold bytes,
which found use at once. It cannot lose single packets. Namespaces were not tried.

**Bounding Porcupine's search, not timing it out.** A timeout is a verdict that depends on the machine.
Instead at most nine operations overlap on a group of keys, and a group with three writes in doubt
takes no more. Judging 117,806 operations takes 1.3 s.

**Staying inside the promise by construction.** Asking a node whether it is in the chain, and then
wiping the others, is a race. The audit kills all five first, and reads the newest chain from their logs.

## Wrong guesses

The first full run passed, and was weaker than it looked. No write had been refused, because two
writers never queue on four lanes; now three share one or two. Then a planted bug that drops keys from
snapshots went unnoticed: the log was kept so long that no snapshot was sent. Old keys were also read
only at the end, from whichever node was then the tail. With a shorter log, and old keys read
throughout, the same seed catches it.
