# tfarm-6: a partial copy of the store was accepted

Found by the outside check of the farm, at 4adc7149.

## How it showed
A copy without 158 of a finding's 159 chunks became the store.

## Cause
Without the original, any later stamp excused every missing chunk. With it, the check skipped chunks that were due to expire, as shared ones are for two minutes after a collection.

## Fix
The check goes by `parts`. Without the original, a chunk is excused only if no finding needs it and a later state of the database has used the store, as after a restore.
Otherwise the operator must call the chunks lost, with a file whose name stands for just those.

## Test
`a_copy_that_lacks_a_chunk_is_refused_without_the_original_until_that_is_called_lost` and the two after it, in `reprise/farm/tests/database/store.rs`.
