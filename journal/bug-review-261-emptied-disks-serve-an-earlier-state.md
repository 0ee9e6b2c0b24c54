# review-261: emptied disks can serve an earlier state when no intact replica is left

This bug is open.

## How it showed
A review of review-260 built three schedules. In each, all five nodes restart, no order is given, and `GET` answers with a value that an acknowledged write had replaced.
Each begins with a `recover` whose two absent nodes then give their data up, and each needs a rollback of a member of the recovered chain.

1. The rolled-back member gives its data up too. One of the three emptied disks copies a part of the log. The other two members are wiped.
2. The same three disks copy nothing. One of the other members is wiped, and the last is restored from a backup, although the steps say to empty every directory first.
3. The member is rolled back within the recovered history, and the other two are wiped before the absent nodes have copied anything.

The first two also showed within one lineage, when three rolled-back disks deleted their data to make room for a snapshot (STORE-6).

No intact replica is left in any of them, and wipes are not the only damage, so [the promise of safety](../docs/chainkv/protocol.md#what-is-promised) does not cover them.
But ed49ed1e waited in all three schedules, so review-250 made this worse. On ed49ed1e the schedule with deletions did not reach its three deletions; by reading, those disks counted as used there too.
3b9bb35 was only read: it never gave data up, and any three used disks among five made a quorum, however old they were.

## Cause
A disk that gives its data up stays used, so it counts among the three that a quorum of all five needs. review-260 asks only that one used disk has a log that is not empty, and a copy satisfies that.

## Fix
None yet. For the first two, a disk must remember that it was emptied until its node is next a voter, and a quorum of all five must have a used disk that was not. That needs a mark on disk and a field in the heartbeat.

The third leaves the same disks as `a_recovered_chain_may_lose_a_disk_before_the_absent_nodes_have_rejoined` with two disks lost, where the one that is left is intact and the store must serve.
So it can only be closed by waiting there too. Two lagging disks beside one that was rolled back and two that were wiped are the same case without any recovery.

## Test
The three tests named `emptied_disks_do_not_…` in `chainkv/fuzz/tests/schedules/emptied_disks.rs` are expected to fail.

## Cost
None; the store is unchanged.
