# A disk that missed over eight recoveries caused a split

- **Found by:** hunts of the clean store.
- **Cause:** a lineage names eight ancestors, so an older one seemed unrelated.
- **Fix:** the list in `node.toml.recovered` no longer drops the older ones. A node that hears a disk of one of them names it as an ancestor of which nothing was kept, in its heartbeats to that node alone. The usual rules then have the disk set its data aside. No format changes, and no ancestry is guessed: a list is carried on only from an ID that the lineage itself names.
- **Rejected:** keeping the ancestors that absent nodes were last in. No node records that reliably.
- **Still open:** the split remains if no running machine has the whole list. Simulated machines keep no such file, so hunts can still meet it.
- **Tests:** `a_disk_that_missed_ten_recoveries_rejoins`, as a story and on real processes; `known_issue_it_rejoins_though_no_machine_has_kept_a_list_of_those_recoveries`.
