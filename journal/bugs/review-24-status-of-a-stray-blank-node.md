# review-24: `status` did not explain a blank node in a lost lineage

Found by a review of the fixes that followed the audit.

## How it showed
By reading. A blank node joins a recovery, and the only disk with that lineage's START is lost. The old lineage goes on, the node stays out until it is emptied, and `status` gave no reason.

## Cause
`status` compared the lineages of used disks only.

## Fix
It names each blank node that holds a copy in a lineage that no used disk has, and says what to do.

## Test
`a_blank_node_in_a_lineage_that_no_used_disk_has_is_explained` in `chainkv/server/src/report.rs`.

## Cost
None.

**Review.** Read, but not run on real processes. Nothing was found. The test fails without the fix.
