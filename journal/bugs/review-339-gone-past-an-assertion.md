# review-339: a finding was `gone` although a failed assertion ended a recorded failure's run

## How it showed
An edit left a rare bug in one recorded seed, and added an `always!` which that seed failed at boot. The next hunt labelled the finding `gone`. Found by a tester of the `reprise` command.

## Cause
A recheck runs past another violation by ignoring it. An ignored assertion still ends the run, which was counted as a pass.

## Fix
A run that an ignored failure has cut short is no pass.

## Test
`driver::rechecks::a_finding_is_not_gone_if_a_failed_assertion_ends_a_recorded_failure`.

## Cost
The finding stays undecided until the assertion is fixed.

**Review.** The case now holds, and real fixes of the template system still became `gone`.
