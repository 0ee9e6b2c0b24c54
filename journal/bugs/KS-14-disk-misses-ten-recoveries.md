# A disk that missed over eight recoveries caused a split

- **Found by:** hunts of the clean store.
- **Cause:** a lineage names eight ancestors, so an older one seemed unrelated.
- **Failed attempt:** machines listed the older ones too, and named a returning disk's lineage as the eighth ancestor in their heartbeats to it. That [lost a write](waits-4-told-lineage-drops-ancestors.md), and is undone.
- **Rejected:** keeping the ancestors that absent nodes were last in. No node records that reliably.
- **Still open:** `known_issue_a_disk_that_missed_ten_recoveries_rejoins`.
