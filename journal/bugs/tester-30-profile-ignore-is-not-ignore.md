# tester-30: `[report] ignore` in a profile failed the hunt

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
The hunt exited with 1 where `--ignore` gave 0, and `replay` of its finding blamed the processor.

## Cause
An ignored violation is counted as a failure, and only `--ignore` excused it. `replay` knew only of that option, too.

## Fix
The goal also lists the symptoms that its profile ignores, and `replay` asks the stored profile.

## Test
`driver::rechecks::a_profile_ignores_a_symptom_as_the_option_does`.

## Cost
None. Unlike `--ignore`, a profile names a symptom and not a finding, so it applies to every build.

**Review.** A profile's ignored symptom passed a guided hunt and a later build's hunt. A second bug failed it.
