# checks-5: window covers all set up

**Found by** the outside check of the checks of histories.

**How it showed.** Items confirmed 11.5 s before a power loss were excused by a window of 2 s.

**Cause.** The plan's clock stands at zero until readiness, so all of the set-up seemed to be one instant.

**Fix.** A call that ended then is backdated for windows of loss. Printed times stay as they were, since final commands get them as times since readiness.

**Test.** `a_window_of_loss_reaches_into_the_set_up_only_as_far_as_it_says`.
