# tester-17: after a fix, only some of a finding's failures were ever run again

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
A second bug's seed was the 2,901st of 3,000. The hunt passed, and the finding was `gone` for good.

## Cause
One recheck, of at most 2,000 seeds, 64 short runs and 8 s of CPU time, was final.

## Fix
A finding is `gone` only once every recorded failure has passed on the build, and no run there has had its symptom. Until then it is `undecided`.
Each recheck records where it stopped, and the next goes on from there. On a new build the count of passes starts again, but not the place,
so the last failures get their turn even if no build is hunted twice. A failure that now ends in another violation is reported, and is also run past that violation.

## Test
`driver::rechecks::a_finding_is_undecided_until_the_last_of_thousands_of_failures_has_been_run`.
Both tests of failures that outlive a fix expected the old finding to be `gone`, and now demand that it is not.

## Cost
A finding with more failures than fit in 8 s takes several hunts of one build to become `gone`. One whose profile the build refuses never does.

**Review.** With a second bug in the 2,901st of 3,000 failures, two hunts in a row both failed.
