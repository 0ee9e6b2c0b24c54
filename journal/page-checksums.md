# Page checksums below redb

## The problem

redb checks its checksums only when it repairs. In trials made before this project began, single
flipped bits gave a wrong value 52% of the time, a missing key 26% and a panic 8%, and one bit of its
header could silently undo a commit. The store can rebuild a damaged replica from the others, but
only if it is told. It must also never be told falsely: if a power loss looked like damage, losing
power on all five nodes would make all five discard their disks.

## Options

Only the last was built, so the others have no measurements.

1. **A checksum at the end of each page.** redb's page size is fixed at 4096, so pages on disk would
   take 4104 bytes and share sectors. Writing a free page could then tear a live neighbour. A lost
   write also leaves an old page that agrees with its own checksum.
2. **Pages of checksums, updated in place, each salted with its page's number.** This was the plan.
   It catches rot, a misdirected write, and one lost write. It does not catch a page and its checksum
   going stale together, as when a device drops a run of writes that it acknowledged: that is a wrong
   answer. And it rewrites sectors that hold live checksums, trusting the device not to harm the
   bytes around those that changed.
3. **A copy-on-write tree of checksums, rooted in the header.** Every byte read is vouched for by
   the header. Each node has two fixed slots, and one bit of its parent's entry says which is
   current, so there is no allocator. No write shares a page with anything live.

The tree was chosen because a wrong answer is the one thing that the store may not give. Its extra
cost is three more pages written in a small checkpoint, and 1.6% of the file's length, most of it
holes. All reading, writing and checking below redb, the simulated disk included, came to 1.1% of a
simulated run (`perf`, 40 reference seeds).

## The header

It holds the root, redb's own header and the length that redb believes the file has. Two copies are
written in turn, with a sync before, between and after. One copy could be torn. Two that alternate,
as is usual, would let rot in the newer silently bring back the older. With both the same, one bad
copy is mended as the file is opened, and that is the only write that opening makes.

redb's header writes, syncs and resizes touch only memory, except for the sync after it flips its
primary slot. That removed the cases that had worried us most. There is no crash during redb's
repair, because that writes nothing. There is no lost resize, because the real file is never
resized. The price is a file that never shrinks, and a dependence on one bit of redb's format, which
an assertion checks at every checkpoint.

A tidier idea, to commit only once redb's `commit` had returned, was dropped on reading its source:
it frees the previous state's pages before it returns, and with a small cache may overwrite them.

## What went wrong

- A fault test hung, waiting for an injected "disk full" to be reported. redb makes some writes on a
  best-effort basis and had swallowed the error, while our layer had remembered it and would have
  blamed a later failure on it. The first failure is now final.
- redb also writes when it is dropped, and can when a *reader* finds the cache full. Writes are
  refused outside a checkpoint.
- With debug assertions redb reads the whole file as it opens, so they are off for it in tests too.

## Can the tests fail?

Each of these was removed in turn, and each time a test failed: the sync before the header, the sync
between its copies, the sync at opening, dropping the cache at opening, mending a copy, alternating
slots, and comparing the checksum.

## What it cannot see

A file cut to nothing looks new, and a whole file put back to an older state is consistent. So is one
in which a header copy's write was lost and the other copy then rotted. The store has to notice these,
as it must any old disk.

## Cost

From `examples/cost.rs`: 1,000 keys, a file in memory, a busy machine.

| Call | Time |
|---|--:|
| open, read the summary, drop | 91 µs |
| checkpoint of 100, 500 and 1,000 keys | 168, 398 and 661 µs |
| get | 205 ns |

For 30 openings, 40 checkpoints and 50,000 gets that makes about 29 ms, against a hope of 20. In 40
reference seeds the engine took 13% of a run, about 50 ms under `perf`: checkpoints 8%, gets 2.4%,
dropping 1.5% (redb prepares a last commit, which is refused) and opening 0.6%. Saving the allocator's
state for quick repair, in checkpoints and in that last commit, is 2.6%; it is what keeps a large file
from being scanned at each opening.
