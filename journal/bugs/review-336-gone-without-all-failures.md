# review-336: a finding was `gone` by a recheck that did not know of all its failures

## How it showed
A local hunt and a farm's had recorded failures of one finding. After an edit that left one local seed failing, a hunt on the farm made the finding `gone` in the state directory. Found by a tester of the `reprise` command.

## Cause
A farm runs only its own campaigns' failures again, and the copy of its recheck was believed. So was a recheck made before an earlier hunt had gained more failures.

## Fix
A recheck is read as undecided if earlier campaigns now have more failures than it counted, or if a farm made it and a local hunt has seen the finding.

## Test
`driver::rechecks::a_finding_is_not_gone_if_its_recheck_did_not_know_of_all_its_failures`.

## Cost
A finding that a local hunt has seen becomes `gone` only by a local hunt. Listing a gone finding reads its seeds.

**Review.** The case now holds, and a real fix still became `gone` locally, on a farm, and in state directories of 3b9bb35. The farm's own list still believes a recheck that was made while an earlier campaign was recording failures, which is review-382.
