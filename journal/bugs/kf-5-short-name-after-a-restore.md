# After a restore, a short name gave another campaign's verdict

**Found by** the outside reading of the project's own records.

**How it showed.** `hunt --resume farm-1` passed, with the results of the campaign that had got that number since.

**Cause.** Nothing recorded which campaign the number had meant.

**Fix.** A state directory notes the whole name of what it submits, and refuses the short one if that now means another. Any other directory has no way to know.

**Cost.** One small file for each submission.

**Test.** `a_short_name_does_not_give_the_verdict_of_a_namesake_after_a_restore`.
