# audit-3: two checks of the farm relied on what it does not promise

Found by the repeated audit, and by a run of the tests on an overloaded machine. Neither is a fault of the farm.

## How it showed
`tests/audit/farm/check-build-kept` failed in 6 runs of 6 after the fix of review-271. The build was kept, but its finding was `nondeterminism`.
Two tests in `reprise/farm/tests/database/colleagues.rs` panicked in their set-up at a load average of 200.

## Cause
The check's second worker no longer got a lease until the first one's expired, since a campaign with no result leaves one of two cores free. It then passed the seed that fails only on the first core.
The tests' set-up sent all its large reports on one lease, which the farm takes back after 15 s.

## Fix
The check's farm has a third core. The set-up asks for another lease when it has none. No assertion changed.

## Test
The check holds again. With 16 s added to the farm's clock in mid-set-up, three tests failed in that way without the change, and passed with it.

## Cost
None.

**Review.** Both changes touch only the set-up, and are as strict as before. `check-build-kept` held in one run. The two tests were read, and not run.
