# tfarm-2: the audit skipped the build of a finding without seeds

Found by the outside check of the farm, at 4adc7149.

## How it showed
A hunt failed only by its recheck, and a chunk of its build was lost. `replay` exited with 2, and the audit with 0.

## Cause
The audit read a build only if its campaign's findings had seeds.

## Fix
It reads the build of any campaign that has a finding, which is the rule by which builds are kept.

## Test
`a_lost_build_shows_in_the_audit_of_a_campaign_whose_recheck_alone_failed` in `reprise/farm/tests/database/store.rs`.
