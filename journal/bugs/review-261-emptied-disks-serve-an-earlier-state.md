# review-261: emptied disks served an earlier state when no intact replica was left

## How it showed
Found by the reviewer of review-260, who built three schedules. In each, all five nodes restart, no order is given, and `GET` answers with a value that an acknowledged write had replaced.
Each begins with a `recover` whose two absent nodes then give their data up, and each needs a rollback of a member of the recovered chain.

1. The rolled-back member gives its data up too. One of the three emptied disks copies a part of the log. The other two members are wiped.
2. The same three disks copy nothing. One of the other members is wiped, and the last is restored from a backup, although the steps say to empty every directory first.
3. The member is rolled back within the recovered history, and the other two are wiped before the absent nodes have copied anything.

The first two also showed within one lineage, when three rolled-back disks deleted their data to make room for a snapshot (STORE-6).

No intact replica is left in any of them, and wipes are not the only damage, so [the promise of safety](../../docs/chainkv/protocol.md#what-is-promised) does not cover them.
But ed49ed1e waited in all three schedules, so review-250 made this worse. On ed49ed1e the schedule with deletions did not reach its three deletions; by reading, those disks counted as used there too.
3b9bb35 was only read: it never gave data up, and any three used disks among five made a quorum, however old they were.

## Cause
A disk that gave its data up stayed used, so it counted among the three that a quorum of all five needs. review-260 asked only that one used disk had a log that was not empty, and a copy satisfied that.

## Fix
A disk that gives its data up becomes blank, whether for another lineage or to make room. That undoes a part of review-250 and of STORE-6. It needs no new mark or field:
the flag is set by the batch that voids the log, and cleared by the batch that holds the node's next START. Quorums only become fewer, so what was safe stays safe.

The disk still goes on in the lineage that it yielded to, and two disks are still enough to yield to, so one order ends the wait and nobody has to empty a directory.
A voter that has deleted its data keeps its vote, and does not follow a stray disk as other blank disks do. `status` says when all five answer and three are blank.
A used disk with an empty log, as bba2e3ed left them, does not count either.

Narrower rules each leave a schedule that ed49ed1e waited in:

| Emptied disks count if | What then serves an earlier state |
|---|---|
| one used disk was not emptied | The third schedule. |
| two were not | The same, with two members rolled back and one wiped. |
| two voters are present | By reading: those two lag, one member is wiped, and the other two are rolled back to before the recovery, and yield to them. |

## Test
The four tests named `emptied_disks_do_not_…` in `chainkv/fuzz/tests/schedules/emptied_disks.rs`, and `three_disks_that_deleted_their_data_do_not_serve_an_old_disk_or_a_backup` in `full_disks.rs`, fail without the fix.
A tester of the store's core showed the third schedule on real processes (review-302), and the cluster now waits there too. There is no zoo plan: the simulator promises nothing once three disks are damaged and one of them is rolled back.

Five tests demanded service from disks that look just like these. They now demand the wait, and the same data after an order: in `lineages.rs` the two about a recovered chain that loses a disk and
`three_disks_that_gave_their_data_up_…`, and in `full_disks.rs` `that_disk_and_two_wiped_disks_wait_for_an_order` and `three_disks_that_deleted_their_data_do_not_serve_an_empty_store`. Two more expected the flag to be clear after a deletion.

The simulator's checks are unchanged. They already took a disk that gave its data up for one that may be blank, and their operator gives an order if three are.

## Cost
Availability. With fewer than three voters, the cluster waits for `recover` if emptied, wiped and restored disks are three together. So it waits if a recovered chain of three loses a disk before two absent nodes with dropped data have rejoined,
and if two disks are wiped while a third is being rebuilt for lack of room. No single failure of a whole chain leads there, but the audit's random faults [met the second case](audit-5-refilled-disk-stays-blank.md).
If the wiped node has copied the dropped history meanwhile, it restarts at the first order, and a second is needed.
Like any blank disk, an emptied one cannot be backed up or recovered from until it has rejoined. No format or message changes.

**Review.** Five processes went through 51 recoveries whose absent nodes held dropped data, mostly with members then wiped or rolled back. None served an earlier state. The 12 with no intact replica waited, where bba2e3ed served an old value in 5 of 6 such runs.
Of the rest, 32 served the last write, 23 of them after orders, and 7 reported different histories, as documented when only one disk holds the recovered one. Deletion for lack of room was only read.
The changed tests are as strict about data, and stricter about serving without an order. They no longer demand unattended service, which is the cost above.
