# operator-9: `recover` started a cluster from part of a backup

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

The restored node fell silent while blank ones copied its log. `recover` exited with 0, and in the audit's runs as few as 106 of 4,000 keys were left.

## Cause

A blank disk that had copied one entry no longer counted as empty, and only the command checked anything.

## Fix

Blank disks alone can be forced only if all five are there and none holds anything from a client, or part of a snapshot. The proposer judges that from the sealed reports
(`reconfiguration/quorum.rs`). The command and `CHAINKV RECOVER` check it first, to say why.

## Test

`lineages::blank_disks_with_part_of_a_copy_cannot_be_forced`, and `recovery::blank_disks_that_hold_a_copy_are_not_recovered_from` with real processes. The audit's script holds.

## Cost

Blank disks cannot tell a whole copy from a part, so a whole one is refused too. If its source is lost before `recover`, restore the backup again.

**Review.** A review killed nodes at random during recoveries and restores onto blank disks (2,200 schedules). Repeating the order always gave a cluster, with the last key written before the backup.
