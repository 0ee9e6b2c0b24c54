# KT-14: a runbook's tool that always hangs passes

**Found by** a reading of the project's own records.

**How it showed.** So did a step that always failed, in under five runs.

**Cause.** An interruption was no failure, and each failure might have been due to a fault.

**Fix.** A tool that is interrupted after 2 s with no input has failed. One that polls, as chainkv's `await-outage` does, has not. One failure is enough if no fault came before it. A single success still clears the step.

**Left.** A tool that polls for ever, and gets replies, looks just like one that rightly waits.

**Test.** `a_step_that_only_hangs_or_fails_with_no_fault_to_blame_is_no_pass`. For what is left, `a_tool_that_polls_for_ever_is_no_pass_although_it_gets_replies`.

**Later.** [Proof of success](../proof-of-success.md) tells how what was left here was ended.
