# review-farm-1: A late recheck or confirmation that failed was dropped

Found by a review of the fixes that followed the audit.

## How it showed

A worker saw an earlier finding fail on a new build, and was cut off for longer than a lease. Another worker made the recheck again, and it
passed there. The late report was acknowledged, and the recheck stayed `absent`. A late confirmation that differed was dropped in the same way.

## Cause

The fix of FARM-13 covered spot checks alone. A closed lease kept no other job, and these answers did not count as failures on the worker.

## Fix

A closed lease keeps its spot check, confirmation or recheck. A recheck that shows a failure, and a confirmation that differs, are spooled, kept
after a withdrawal and taken late, as any failure is. `Recheck::merged` combines two attempts, in either order, and a failure outweighs a pass. The
campaign is grouped again. So are its owner's later hunts of that build, which relied on the pass.

## Test

`a_recheck_that_fails_*` and `a_confirmation_that_differs_*` in `reprise/farm/tests/database/late_answers.rs`.

## Cost

One more query for each recheck, and a small row for good for each that fails. A confirmation that differs carries its plan. A hunt that has ended
keeps its exit status; `report` shows the new verdict.

**Review.** The cut-off worker and the coordinator were both killed and restarted before the late recheck arrived. The verdicts of its hunt,
and of a later hunt of that build, became `failed`. A late confirmation was not tried.
