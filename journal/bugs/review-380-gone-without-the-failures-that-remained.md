# review-380: a finding was `gone` while a failure that had remained as it still failed

## How it showed
After a fix, 50 of a finding's failures remained as a new finding. A partial fix of that left one failing. The next hunt reran none for it, called it `gone`, and exited with 0. Found by the reviewer of review-333.

## Cause
Such a finding has no failures of its own. They are listed under the earlier one, whose next recheck began where the last had stopped, and so skipped them.

## Fix
A recheck also runs the failures of each earlier finding that remained as this one, as `verify` does, locally and on a farm.

## Test
`driver::rechecks::a_finding_is_not_gone_while_a_failure_that_remained_as_it_still_fails`, and its counterpart in `farm::troubles`.

## Cost
The record does not say which failures remained, so all of the earlier finding's are run under both names. With many, the later finding takes as many hunts to be `gone` as the earlier one.

**Review.** In the original case the hunt now fails, and the finding stays open. After a whole fix, both findings were `gone` in one hunt, locally and on a farm.
