# review-43: `verify --build` accepted another package's build

Found by a review of the fixes that followed the audit.

## How it showed
Two packages gave their systems one name. A build of the second, which never had the bug, proved the first one's finding `fixed`.

## Cause
Only the systems' names were compared.

## Fix
`verify` refuses unless the finding's build, `--before` and the new build come from one package. So do `replay`, `explain` and `shrink` of a finding on another build.

## Test
`driver::rechecks::a_build_of_another_package_proves_nothing_although_its_system_has_the_same_name`.

## Cost
After a package is renamed, its findings must be found again before they can be verified. Builds of executables, and those from 3b9bb35, name no package and are not compared.

**Review.** A hunt of the other package still rechecked the finding, and could call it gone. Campaigns now record their package, and recheck only its findings,
on a farm too (the same test, and `findings::a_hunt_of_another_package_does_not_make_a_finding_gone`).
That also ended the sharing of a finding between two packages that both show its symptom: a program from before gave two such hunts one ID, and one from after gave two.
The test is `two_packages_with_one_system_name_and_one_symptom_have_a_finding_each`.
