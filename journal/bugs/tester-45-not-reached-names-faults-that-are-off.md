# tester-45: "not reached" named faults that the profile turns off

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
With two kinds on, and both fired, 24 were listed.

## Cause
The report did not know which kinds the profile allows.

## Fix
A build's catalog has the kinds that its reference profile turns on. The driver lays the hunt's profile over those, and the campaign keeps the result for reports and the dashboard.

## Test
`driver::hunting::only_faults_that_the_profile_allows_are_named_as_not_reached`.

## Cost
`coverage.faults` leaves out kinds that are off. Older builds and campaigns are listed as before.

**Review.** Kinds with `percent = 0` are left out too.
