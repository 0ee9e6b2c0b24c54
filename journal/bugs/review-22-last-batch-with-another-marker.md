# review-22: a last batch with another marker was cut off as torn

Found by a review of the fixes that followed the audit.

## How it showed
A review changed the marker of a log's last batch, and the boot dropped that batch without a word. This is the rest of upgrade-6.
The batch may have been acknowledged, so if it happened on every member, that write was lost.

## Cause
Recovery looked past the marker only to find two such batches in a row. One alone counted as torn, although its checksum showed that all of it had been written.

## Fix
A last batch whose checksum holds, and in format 2 its signature, is replayed, and its marker is then written again. If its contents are not understood, the directory is refused unharmed.
Refusing it always would let one changed bit keep a node down.

## Test
`a_last_batch_that_lacks_only_its_marker_is_kept` in `chainkv/fuzz/tests/hostile/formats.rs`, for both formats.

## Cost
None. Other damage to the last batch still looks exactly like a torn write; that replica is then not intact, and copies the batch from another.

**Review.** The marker of the last batch was changed on all five disks that real processes of 3b9bb35 had written. The upgrade kept every write.
