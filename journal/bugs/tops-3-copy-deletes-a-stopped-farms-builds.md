# tops-3: a restored copy deletes a stopped farm's builds

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
A dump was tried out while the original was stopped. The copy collected a build, and the original's campaign could not run.

## Cause
A copy took all stamps from before the dump for its own, and a stopped farm leaves no later one.

## Fix
A stamp's name depends on where the database is kept: a file's inode and birth, or PostgreSQL's system identifier, object IDs, port and timeline. No chunk is written without a stamp that covers it.
A stamp at stopping would not do: a killed farm leaves none, and a dump made after it would have its row.

## Test
`a_backup_of_a_stopped_farm_deletes_none_of_its_chunks`, `a_promoted_copy_of_a_stopped_farm_deletes_none_of_its_chunks`.

## Cost, and what is left
A failover looks like a promoted copy, so each leaves the chunks of its day in the store. An exact copy of a stopped farm's disk, on the same port and timeline, cannot be told from a restart: see [the later fix](exact-copy-deletes-builds.md).
