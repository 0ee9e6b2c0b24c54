# A live story passed without its faults and probes

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** `tell` and `finish` passed with a withheld wipe, or a probe that was never hit. In any story, a disk error counted as fired though no call failed.

**Cause.** Only `check_story` made those checks.

**Fix.** The schedule holds the probes, and both kinds of story check it. A story that was told faults or probes is checked even if it is dropped. A disk error must fail a call.

**Cost.** One more check of such a dropped story.

**Test.** `a_live_story_that_would_prove_nothing_fails` and `a_disk_error_has_fired_only_*` in `reprise/driver/tests/harness.rs`.
