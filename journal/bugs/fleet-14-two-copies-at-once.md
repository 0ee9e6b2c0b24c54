# Two commands that copied one campaign made a pass `incomplete`

**Found by** the outside check of the farm, at 38dd6d1f.

**How it showed.** One of two followers exited with 2, in 4 of 12 sound campaigns.

**Cause.** A copy was marked as stopped, emptied and refilled in several steps, while the other command read it.

**Fix.** Its results are replaced in one transaction. A finished copy loses that status only if there are new failures, and a report reads the status before the results.

**Cost.** None.

**Test.** `a_copy_is_whole_while_another_command_replaces_it`, in `reprise/campaign/tests/verdict.rs`.
