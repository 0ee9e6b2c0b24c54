# tfleet-3: the farm says `fixed` though a recorded failure still fails

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** A late job of the bug's commit recorded a failure during the farm's `verify` of a partial fix, or after it.

**Cause.** A verdict was never compared with the evidence as it stood later.

**Fix.** A verdict records all the evidence that there was, and is repeated if that has grown. A closed finding stays closed meanwhile, and reopens unless it is `fixed` again.

**Cost, and what is left.** One more `verify` for each late job. Other branches and running hunts can add failures for ever, so they hold up a fix only once. Their later failures are left to their owners' rechecks.

**Test.** `a_failure_that_comes_while_a_fix_is_verified_keeps_it_from_closing` and `a_failure_that_comes_after_a_fix_is_verified_too`.
