# tester-5: `verify FINDING` ran the plan on a different system

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

A finding of `--package ledger` was verified on the workspace's default package, and was `fixed` with no edit at all.

## Cause

Nothing remembered a finding's package, or compared the two systems. `replay --tree` and the replay of a saved plan had the same mistake.

## Fix

A build carries its package's name beside its sources. A finding, or a plan that names its build, is tried on that package unless the user
names another. A build whose system has another name than the finding's is refused.

## Test

`cli/tests/driver/triaging.rs`: `a_finding_is_tried_on_its_own_package_and_on_no_other_system`.

## Cost

A build of an earlier version names no package, so only its system's name protects it. After a package is renamed, `verify` needs
`--package`. After a system is renamed, its findings need a new hunt.

**Review.** Tried a `--before` that never had the bug, with the finding's own build as the new one: `not_fixed`. By reading, a `--build` of another package is accepted if its system has the same name.
