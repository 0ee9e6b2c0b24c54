# tester-39: `--ignore` counted a run only under its first ignored symptom

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Fifty seeds showed two ignored symptoms, and the list had only one.

## Cause
An outcome had room for one, and both databases record a seed once.

## Fix
An outcome names its other ignored symptoms, and the totals count them, on a farm too. The report adds those counts to its findings. One that never came first is listed with its example from an earlier campaign.

## Test
`driver::verdicts::a_run_is_counted_under_each_ignored_symptom_that_it_shows`, and `farm::hunting::a_seed_is_listed_under_each_ignored_symptom_that_it_shows`.

## Cost
The findings' counts can add up to more than `seeds_failed`. The seed's row has its first symptom. The totals name up to 100,000 seeds under their others, which `seeds --finding` adds; beyond that it says how many it leaves out. A farm's dashboard has the counts on a campaign's page. Short runs are counted in one sum, as before.

**Review.** With three ignored symptoms in one run, each had its full count.
