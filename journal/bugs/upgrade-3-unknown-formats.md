# upgrade-3 and upgrade-6: data of another version was dropped in silence

Found by the audit of 3b9bb35, in its check of upgrades and outages.

## How it showed
An older program accepted a newer directory, skipped the logged commands that it did not know, and undid 101 acknowledged
transfers (upgrade-3). Batches with another marker were cut off as a torn write, and 200 of 200 keys went missing (upgrade-6).

## Cause
Only the checkpoint had a version, and it was not raised when commands were added. An unknown command ended its request, and
an unknown batch looked torn. The version was compared for equality, so raising it would have refused every existing backup.

## Fix
The format is now 2, and the checkpoint and each log file name theirs. The version is read first. An unknown version, entry or command
is refused with status 2 before anything is written, and so is a run of sound batches with another marker. `version_1.rs` keeps the old layouts.
A boot saves a checkpoint of format 2 before it writes any batch, so older programs refuse the directory. `storage/version.rs` lists the steps for the next change.

## Test
`chainkv/fuzz/tests/hostile/formats.rs` has each refusal, and cuts the upgrade short at every write.
`chainkv/server/tests/processes/upgrades.rs` opens five directories and a backup that 3b9bb35 wrote under load.
By hand, 40 real upgrades were killed just after their first write, and 3b9bb35 was then started on each. It ran on 13 and refused 27, and the next upgrade found every key and ID.
It refused all 40 upgraded directories with status 2, and changed no byte.

## Cost
A downgrade needs a backup from before the upgrade. The first boot makes one more checkpoint, with no changed keys.

**Review.** All seven cases of `tests/audit/upgrade/check-upgrades` held. So did five upgrades of killed clusters of 3b9bb35 with one stale node, three of them with half a snapshot
on another: every key and ID was there, also after a backup and restore. A single last batch with another marker was still cut as torn, which [is fixed too](review-22-last-batch-with-another-marker.md).
