# review-382: a farm called a finding `gone` by a recheck that came before some of its failures

## How it showed
A partial fix was hunted while a long hunt of the old build still ran. That went on to record a seed which fails on the fix too. Once it had ended, `findings --farm` said `gone`. Found by the reviewer of review-336.

## Cause
The list waited for the earlier campaign to end, and then believed the recheck. The next recheck also took the finding for one that had been gone.

## Fix
Both compare the number of failures that the recheck knew of with the number now on record.

## Test
`a_finding_is_not_gone_by_a_recheck_that_came_before_some_of_its_failures`, in `reprise/farm/tests/database/findings.rs`.

## Cost
The overview makes two more queries for each gone finding. It reads that finding's failures too, if one of its campaigns ended less than ten minutes before the recheck's began, or later.

**Review.** In the original case the farm no longer says `gone`, and the next hunt fails. Real fixes of four findings were still `gone` on a farm.
