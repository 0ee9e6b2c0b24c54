# heads-7: a rehearsal of an upgrade deletes the original's builds

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** A stopped farm of 1f225e75 was dumped, and the next version was tried on the dump. The store's 142 chunks became 0.

**Cause.** That version's stamps name no home, and any database that had their rows took them for its own.

**Fix.** They count as inherited.

**Cost, and what is left.** An upgrade leaves the chunks of its day in the store for good. The old version, run on a dump, still deletes them.

**Test.** `a_backup_of_a_version_whose_stamps_named_no_home_deletes_none_of_its_chunks`.
