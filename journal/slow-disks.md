# Slow disks are not stuck disks

**Problem.** On five machines whose disks were held to 20 operations a second, no write got through for 17 s. A sync took
some 450 ms, an entry passes five disks in turn, and a chain that commits nothing for 2 s counts as stalled. So a chain that
was moving was replaced, and the change itself then ran out of patience. No seed had shown it, since simulated disks were
either quick or stopped. With syncs of 450 ms and the shipped limits, 625 of 1,000 seeds failed.

That was half of it. The event loop also made some disk calls itself, and fell silent during them.

**First the gap.** The fault `disk_slow` lengthens every sync by 50 ms to 3 s. It is in 30% of seeds, and is one of the
kinds of siege. While it lasts, the checks demand that the chain settle, and that writes be executed. On a profile of
such sieges, 7 of 400 seeds failed the old store. One of those showed a second bug, which no real machine had:
with *one* slow disk, the head sent for that node every second, did not wait for its answer, and formed the same chain again.

**Options.**

| | For | Against |
|---|---|---|
| Longer timeouts | No code | Every real failure is noticed later, and a slower disk brings the bug back. |
| Count it as progress when one more member holds the oldest uncommitted entry | Needs nothing new on the wire | Heartbeats bring that news up to 0.75 s late, so a stuck tail is dropped that much later, against a promise of 4 s. It does nothing for proposals. |
| Heartbeats carry the time of the last sync, and waits grow by it (`0c5fabb`) | On quick disks nothing changes. One fact serves the stall, the grace, the patience and the claim to be level. | A new wire version, and a rule for whom not to wait for. |

We built only the third. The second was our first idea, and was dropped on the arithmetic.

**Whom to wait for.** Any chain has a member as slow as the third quickest node, so that much cannot be avoided. A disk is
waited for while it is within a multiple of that time plus half a second: two for a proposal, four for a chain. A node whose
own syncs take half a second does not ask to join. So slow disks everywhere are lived with, and one that is far slower is left out.

| Seeds that fail | Before | After |
|---|--:|--:|
| Syncs of 450 ms throughout, shipped limits | 625 of 1,000 | 0 of 1,000 |
| Sieges of slow disks | 7 of 400 | 0 of 2,000 |

**What went wrong.** We first allowed one sync for each member. Longer sieges under more load then failed 4 of 6,000. In three,
nodes fell silent, which was the other half. But a batch that begins a new file also takes two syncs. So the waits are doubled, and the two multiples are a factor of two apart, or a disk
near a limit would be dropped and taken back without end. We first left a wider gap, with five for a chain. The audit then showed that one disk
which crept up to 2.3 s was kept for good, while a quarter of the writes timed out (`6b4861f`).

**What it does not do.** Five syncs of 450 ms, each behind another, can outlast a client's 4.25 s. The chain then commits and
serves reads, but some writes end in doubt. With a window of one entry, or a shorter timeout, none may succeed. We do not shorten a chain to make it quicker.

**Left open.** The last check on real machines had one disk go from 0.9 s a sync to 2.65 and 3.3 s. Writes [stopped for 5.33 s](bugs/early-bugs.md#open).
That is the price of waiting for a slow member: it also gets that much longer to turn out stuck.
