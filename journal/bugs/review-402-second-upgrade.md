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

**Review.** The steps in `operating.md` were run on PostgreSQL, and with a copy of the file on SQLite, in mid-campaign, with workers left running, and with backups of this version and of 3b9bb35. Each time the failing seeds were those of a local hunt, and `farm audit` was sound. So too when a `pg_dump --clean` of layout 7 was loaded over an upgraded database, after which bba2e3ed's coordinator failed as described. Such a load must go on past errors; with `ON_ERROR_STOP` it needs an empty database, as the steps say.
