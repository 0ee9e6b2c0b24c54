# tester-41 and FARM-21: most failing short runs were thrown away

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Locally, about 1,900 of 2,800 were not stored (tester-41). A farm kept 62 of 234 (FARM-21). A rare bug that shared the symptom could go with them, and no seed can give it again.

## Cause
Beyond 256 failures of a symptom, or 16 on each of a farm's cores, only a thinning sample was recorded.

## Fix
All are recorded. The sample now decides only which get the costly check in a fresh process; the rest have the second run that they had before.
Failures of an ignored symptom are still only counted beyond the sample. A campaign stops, and cannot pass, once it has 100,000 failing short runs.

## Test
`driver::guided::every_failing_short_run_is_stored_however_common_its_symptom`. A farm's workers run the same code.

## Cost
Up to 100,000 plans for each campaign. A long hunt of a build with a common bug now stops there, and needs `--ignore` to go further.

**Review.** On a farm: a guided hunt whose worker was killed ended with every failing short run in its copy, and the three that were tried replayed.

**Review.** All 800 failing short runs of a hunt were listed, and the last one replayed.
