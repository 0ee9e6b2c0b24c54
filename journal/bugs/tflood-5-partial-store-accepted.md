# tflood-5: a day after a restart, a partial copy of the store was accepted

**Found by** the outside check of the farm's fixes, at 33ffc359.

**How it showed.** 25 hours after a restart of PostgreSQL, the store was moved without a file of a waiting campaign's build. The coordinator served from it.

**Cause.** Stamps from before a restart stay in the store, but their rows were deleted after a day. They then passed for those of a copy that had gone on, which excuses missing chunks.

**Fix.** An inherited stamp keeps its row.

**Cost, and what is left.** About 16 rows stay for each restart.

**Test.** `a_partial_copy_of_the_store_is_refused_days_after_the_database_has_a_new_home`.
