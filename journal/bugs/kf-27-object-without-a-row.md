# KF-27: the store keeps an object that has no row

**Found by** the outside reading of the project's own records.

**How it showed.** A chunk that was collected while it was uploaded again stayed in the store for good.

**Cause.** The upload wrote it under the row that it had read earlier.

**Fix.** The upload first renews the row for an hour, and writes only if that is still there.

**Cost, and what is left.** One more query for each batch of chunks. A coordinator that freezes for over an hour just then can still leave one.

**Test.** `a_chunk_that_is_collected_while_it_is_uploaded_again_*`.
