# Two empty disks and an image replaced three voters at once

Found by an outside check of the store.

## How it showed
Three nodes hung. Two were replaced on empty disks, and one on an image of its disk. All five formed a chain. The three resumed and formed another, and money was spent twice.

## Cause
A used disk was taken for proof that its node's former process had ended. A copy proves no such thing.

## Fix
A log records the place of its last START. In another place it counts as blank among five, until it has been in a chain. If every used disk has moved, the cluster has, and they all count.

Rejected by argument: detecting that the image is old. An idle cluster's image lacks nothing, and old disks in their own places must go on without an operator.

## Cost
Moving three or four nodes at once needs `recover`.

## Test
`two_empty_disks_and_an_image_do_not_replace_three_voters`, in `chainkv/server/tests/processes/machines.rs`.
