# An ignored bug returned under another symptom

**Found by** the outside check of the fixes to verdicts.

**How it showed.** A hunt found one `stale read`. With that ignored, 77 of the same 200 seeds failed with a `lost write`.

**Cause.** The checker had begun to go past an ignored contradiction. A missed write is named after the operation that meets it, so one bug has several symptoms in a run.

**Fix.** A run reports only its first missed write. Other kinds of contradiction still show behind it. In the store, a read that admits to an old state explains no loss, and so hides none.

**Cost, and what is left.** This undoes a part of the earlier fix: a second bug's lost write shows only in runs that lack the ignored stale read. Two missed writes may also add up to an `impossible reply`, which is reported.

**Test.** `a_missed_write_does_not_return_under_another_symptom`. `known_issue_a_stale_read_hides_no_lost_write_of_another_bug` is expected to fail.
