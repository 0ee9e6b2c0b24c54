# upgrade-1: a second failure during a failover lost commits, or stopped the database

Found by the audit of 3b9bb35, in its check of upgrades and outages.

**How it showed.** The primary died and a standby was promoted. While the other standby was fetching the new timeline's first log file,
the new primary lost its disk. The cold start that followed lost over 2,000 acknowledged commits, or never committed again.

**Cause.** A standby fetches that file from its start, so for a moment it is shorter than the same file of the old timeline. A copy was ranked
by its newest timeline with any record, so this one outranked a complete copy. PostgreSQL's recovery also prefers the newer timeline's file.

**Fix.** A timeline counts only once the copy has a record at or past the point where it began, which its history file gives. Before a copy leads
a cold start, the files of later timelines are moved to `aside/`. A `pg_waldump` that is killed is an error, and no longer an empty file.

**Test.** `deploy/database/check/test_copy.py` builds that state from files that PostgreSQL wrote, and recovers from it. Without the fix it ranks the copy on the partial timeline.

**Cost.** Up to 16 MiB stays in `aside/` after such a cold start.

**Review.** All nine of the audit's stories in which two or three members go down under load lost no commit.
