# An ignored violation of linearizability hid all others in its run

**Found by** the outside check of the changes to verdicts.

**How it showed.** With stale reads ignored, a run that also applied a refused write passed. `RegisterClients`, `[redis]` and the store's check all did so.

**Cause.** The checker gives one contradiction for a history.

**Fix.** If that is ignored, `all_contradictions` checks each part again without its wrong replies, and then what is left of them together. In the store, an ignored loss no longer hides later lineages, nor do differing disks hide a wrong backup.

**What failed.** Dropping a key after eight wrong reads hid a wrong write on it. Checking the whole history again after each contradiction took up to 21 s for a run of 0.7 s.

**Cost, and what is left.** Seven runs of the store with an ignored violation took 8.6 core-seconds, against 7.7 before. A wrong write hides the rest of its part, and four alike wrong reads hide its other reads. `RegisterClients::finish` is not given the plan, and so still stops at the first; `check` does not.

**Test.** `an_ignored_violation_hides_no_later_one`, `an_ignored_stale_read_does_not_hide_a_refused_write` and `a_flood_of_one_contradiction_hides_no_other_and_its_consequences_are_not_listed`.
`known_issue_a_wrong_write_hides_no_later_contradiction_on_its_key` is expected to fail.
