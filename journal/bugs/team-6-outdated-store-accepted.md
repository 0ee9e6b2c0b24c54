# team-6: an outdated store was accepted, and a build was lost

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
After a move of the store, a coordinator started with its former `--store`. A new build went there, and was lost when that folder was deleted.

## Cause
A new location only had to have the mark, which every copy has.

## Fix
Before another location is recorded, it must have each chunk that is in use, at its size. One that the present store has lost is excused, or a farm with a lost chunk could never move.
If the present store cannot be reached, a missing chunk is excused only if the copy has a stamp from after the chunk was written. A store that is backed up after its database may lack such chunks.

## Test
`an_outdated_or_partial_copy_of_the_store_is_refused` in `reprise/farm/tests/database/store.rs`.

## Cost, and what is left
One look-up for each chunk, at a move. A store that goes back to a snapshot in the same place shows only in the audit. This fix had holes: see tfarm-1 and tfarm-6.
