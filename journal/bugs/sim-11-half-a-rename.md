# SIM-11: a power loss could leave a rename half done

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** A node renamed its synced `log` to `log.old`, created a new `log`, and lost power. Afterwards the old file had neither name.

**Cause.** Each change of name had its own fate. With the rename dropped and the creation kept, the new file took the old one's only name.

**Fix.** A change that takes a name and survives keeps the earlier renames that gave that name up.

**Test.** `a_renamed_file_keeps_a_name_even_if_its_old_one_is_used_again` in `reprise/sim/src/disk/tests.rs`.

**Cost.** A plan's `crash_point.unsynced` can no longer drop such a rename.

**Review.** A plan's `keeps` could still keep the creation and drop the rename. That is fixed, and `a_change_that_a_plan_keeps_brings_the_rename_that_freed_its_name` failed before.
The first test was seen to fail without its fix too.
