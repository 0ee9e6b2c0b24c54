# operator-6, operator-7 and operator-8: `backup` exited with 0 for a copy that lacked writes

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

After a restore, 42 of 100 acknowledged writes were gone for a killed node whose newest log file was missing (operator-6). All 100 were gone for an older
directory (operator-7), and for a node that had been dropped from the chain without knowing it (operator-8).

Also, `backups::a_backup_warns_unless_a_node_that_had_caught_up_made_a_planned_stop` failed in one full run of the tests, with a warning after a clean stop.

## Cause

The only evidence was a record that the node wrote into its own directory as it stopped. A disk cannot vouch for itself.

A stopping node gave that record 250 ms. On 3b9bb35, delaying the file's creation by 400 ms gave the failed test's warning, and 100 ms did not.

## Fix

The record is gone, and its timeout with it. `backup` gets an index from a read that a round confirms, and catches the copy up until that index is committed
in it; see [the protocol](../../docs/chainkv/protocol.md). With no answer it exits with 2. `--salvage` copies without asking, and `restore` then needs the flag too.

## Test

In `chainkv/server/tests/processes/backups.rs`, the tests named `a_backup_...` and `what_is_left_of_a_dead_cluster_...`. They replace three that demanded a refusal
or a warning, and demand that the restored cluster has every write. The audit's three scripts hold.

Three of the audit's checks have corrected copies in `tests/audit/`:

- S55 in `store/check` demanded exit 0 and a warning for a killed node. It now restores that backup, and demands every write unless it was refused.
- `upgrade/check-power-cuts` backed up a stopped cluster, which now needs `--salvage`. It also has two cases in which a serving chain completes the copy.
- `upgrade/check-upgrades` passes `--salvage` where the new program copies a node of a cluster with an older protocol.

## Cost

A backup needs a serving chain, within reach of its machine. While it runs, the other nodes keep up to `log_pin_bytes` more log. A copy that is older than
their logs is replaced by a snapshot, which needs room for a second copy of the data. The manifest has one more entry, so 3b9bb35 refuses new backups.

**Review.** A directory of format 1 was backed up three times from an upgraded cluster with 180 MB, under load, while another node was killed. Each restore had every write.
`check-power-cuts` held in its three cases, with 100 cuts each. One run of the snapshot case was void, because the check of the rig found that a cut had lost nothing.
