# tops-8: a standby of the old timeline counts

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
After a promotion, a hunt was confirmed that only the new primary and an archiver had.

## Cause
A standby that still followed the old primary was further on in its log, and places were compared without timelines.

## Fix
A standby's place counts only on the primary's timeline. Where the role may not see that, it counts once the primary is known to have reached it, and never if it was ahead.
The timeline in a standby's control file, which any role may read, would not do: it can lag by minutes, and stop writes after each failover.

## Test
`a_standby_counts_only_once_it_follows_the_new_primary`.

## Cost, and what is left
Without `pg_read_all_stats`, a commit under load may take another round of questions. A standby of the old timeline could then still count, if it arrives just between a commit and the end of the new primary's log.

Three other losses in a failover stay, each with a `known_issue_` test. In each, the farm gets the very answers that a sound setup gives, so it could only refuse both:

| Unsound | Sound |
|---|---|
| One address, and an asynchronous standby that will be promoted | One server, with a replica for reports or none |
| An archiver behind proxies, whose state the role may not see | A standby of that name |
| A host that is out of reach has been promoted | A standby is down |
