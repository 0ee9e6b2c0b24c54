# A mended node joined the chain with no room for its log

Found by `nodes_that_cannot_merge_are_mended_before_their_logs_lack_room`, once the fix of [damaged nodes that block chain changes](damaged-node-is-awaited-for-ever.md) let two nodes be mended at once.

## How it showed
A snapshot of 400 KB fitted into 417 KB, beside 1.6 MB of `aside.*` files. The node joined, and ten writes later its log found the disk full. A member exits then.

## Cause
The damaged files were removed only after some write had failed for lack of room. The test had passed because its snapshot was that write.

## Fix
Once a snapshot is installed, the files also go if less is free than one checkpoint's log and one log file. As before, they go only if a chain serves or waits for this copy. The test is unchanged.

## Cost, and what is left
On a nearly full disk the operator loses the damaged files a moment sooner. If the disk fills later, a member still exits once before they go (KS-20).
