# review-260: three disks that had given their data up served an empty store

Found by a review of the fixes that followed the audit.

## How it showed
A review of review-250 noted it by reading, and two schedules confirmed it. Three used disks give their data up, for a recovered lineage or to make room for a snapshot.
The two disks that hold the data are wiped before anything is copied, and all five nodes restart. With no order, `GET` answered nil for an acknowledged key, and `DBSIZE` answered 0.
Both schedules need a rollback, and leave no intact replica. But the store can see that it has lost everything, and five blank disks would have waited.

## Cause
Since STORE-6 and review-250, a disk that gives its data up stays used, with an empty log. A quorum of all five asked only for three used disks.

## Fix
One of the used disks must also have a log that is not empty, as for an order. `recover` gives its warning of NO DATA for such disks too; it gave it only for blank ones.

What is left: a disk that has since copied a part of the log, or a restored disk's data, looks like any old disk. If every intact replica is lost then, the store serves that earlier state.
That is [review-261](review-261-emptied-disks-serve-an-earlier-state.md).

## Test
`three_disks_that_gave_their_data_up_do_not_serve_an_empty_store` in `chainkv/fuzz/tests/schedules/lineages.rs` and `three_disks_that_deleted_their_data_do_not_serve_an_empty_store` in `full_disks.rs`
both failed without the fix. Both also show that service resumes by itself if an intact disk returns. It has no zoo plan; none was sought.

## Cost
No format changes. A run differs only if all five nodes are heard, and three or more disks are used and all of those are empty.

**Review.** In 450 schedules, all five nodes crashed at a varying step of a first `recover`, of one from a single disk, or of one from a backup, and up to two disks were wiped. No used disk had an empty log.
With three used disks a chain always formed by itself, and otherwise after one more order; it formed again after a restart of all five. `an_order_ends_the_wait_of_emptied_disks` in `emptied_disks.rs` shows that an order ends the new wait,
with a backup or with no data. The fix did not break, but it does not cover review-261.

**Since [review-261](review-261-emptied-disks-serve-an-earlier-state.md),** such disks are blank. Both tests now demand an order even if an intact disk returns.
