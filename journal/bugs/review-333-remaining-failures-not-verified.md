# review-333: `verify` did not run the failures that had remained as its finding

## How it showed
After a first fix, 12 failures remained as a new finding. A second fix left one of them failing, and `verify` of the new finding said `fixed`. Found by a tester of the `reprise` command.

## Cause
A recheck keeps only a count of what remains, so those seeds stayed under the earlier finding's ID, and `verify` read only its own finding's.

## Fix
`verify` also runs every failure of an earlier finding from which some remained with this symptom, and of one whose ID is an alias of this one. So it does with the seeds that showed this symptom but are on record under another ignored one.

## Test
`driver::rechecks::verify_runs_the_failures_that_remained_as_its_finding`. Aliases and ignored symptoms have no test of their own.

## Cost
`verify` runs all of the earlier finding's failures, and not only those that remained. A hunt runs them under the earlier finding's ID, and fails if one does.

**Review.** The case now holds for `verify`. A hunt reruns no failure for the new finding, and calls it `gone` while one that remained still fails. If the earlier finding has another symptom, and more failures than one recheck has time for, that hunt also exits with 0. That is review-380.
