# tg-2: the gate took a new window of calls for an old one that had moved

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** A change closed a window of one call and opened one of twelve, with its own probe. 2 of 10 gates passed.

**Cause, fix and test.** Those of [tg-3](tg-3-new-bug-passes-for-a-moved-one.md).

**What is left.** A new window at the very same counts as the old one. Its runs are those of an edit that only adds a probe. See `known_issue_a_bug_at_the_very_place_of_a_fixed_one_is_told_by_its_probe`.
