# An unanswered write excused all later ones in `DurableWrites`

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** By reading: in a log that only grows, later writes of its key needed no copies.

**Cause.** It stayed a possible latest write for ever.

**Fix.** When a check rests on such a write and finds it on most disks, writes that are sent afterwards replace it. On fewer disks it may rightly still win, so it stays.

**Cost.** The first write that it excuses goes unnoticed. Looking at every send would read all files for each write that never landed.

**Test.** `an_unanswered_write_does_not_stand_in_*` in `reprise/sim/tests/replicas.rs`.
