# A short entry was repeated at every tick on a full link

- **Found by:** A hunt of the clean store.
- **How it showed:** A head on a very narrow link sent the same append at every tick.
- **Cause:** Only repeats of 8 KB or more looked at the link's backlog.
- **Fix:** Behind a backlog, the wait between short repeats doubles after the first second.
- **Cost:** An entry that is lost five times on a busy link is repeated later.
- **Test:** `a_short_entry_is_not_repeated_at_every_tick_on_a_link_that_it_fills`.
