# checks-2: long poll excuses losses

**Found by** the outside check of the checks of histories.

**How it showed.** Ten of twenty items were lost, and the hunt passed if the consumer used BLMPOP.

**Cause.** The call that was open at the end excused losses that had shown long before it began.

**Fix.** Each missing item has a deadline, the end of the first empty reply after it was due. Unreturned calls must meet all deadlines between them.

**Test.** `a_call_that_never_returned_excuses_no_loss_that_showed_before_it_began`.
