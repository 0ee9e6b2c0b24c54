# review-402: a backup that was restored over an upgraded farm could not be upgraded

Found by a tester of the farm's operation, by reading.

## How it showed
`pg_dump --clean` drops only the tables that it holds, so `closed_leases` stayed. The next upgrade failed with `relation "closed_leases" already exists`, and no coordinator could open the database.

## Cause
The upgrade took it that a database of layout 7 has none of the later tables.

## Fix
It drops that table first. Its rows are of the history that the restore gave up. `docs/farm/operating.md` now says how to restore.

## Test
`a_backup_that_was_restored_over_an_upgraded_database_is_upgraded_again` in `reprise/farm/tests/database/upgrade.rs`, which failed without the fix on both databases.

## Cost
None.
