# review-321: A campaign that ran across a farm's upgrade got wrong findings

## How it showed

A hunt with `--ignore` of one deterministic panic was running when its farm was upgraded from 3b9bb35. It exited with 1, with two findings for that panic, one of them not ignored,
and a false `nondeterminism`. Found by a tester of the operator's tools.

## Cause

A worker's driver makes the symptom, and the new one adds the crash's site, even for an old build. The campaign's list of ignored findings, its failure types, and the comparison of
two reports of a seed all wanted the very same text.

## Fix

All three now use `FailureType::covers` where an old symptom may be involved. A finding that an earlier version was told to ignore stands for all the sites in its function, as it did then,
in a local campaign that is resumed too. The failure types that a farm's campaign had at the upgrade take in the new workers' failures. Two reports of a seed agree if one symptom covers the other.

## Test

`a_running_campaign_keeps_one_finding_for_a_crash_whose_symptom_gains_a_site` and `a_crash_that_old_and_new_workers_report_is_ignored_still_and_is_no_nondeterminism` in `reprise/farm/tests/database/upgrade.rs`.

## Cost

Two new fields, `is_exact` and `old_symptoms`. Such a campaign does not tell two sites in one function apart, as before its upgrade. A crash that both versions report, but neither before
the database's upgrade, is still listed under both its symptoms in that one campaign. So is one in a resumed local campaign. That changes no verdict.

**Review.** The original case now exits with 0, with one finding. A new hunt that ignores a finding of 3b9bb35 passes once all workers are new. While a worker of 3b9bb35 remains, it exits with 1, as on bba2e3ed,
since that worker's symptom lacks the site. Such a worker also cannot read a recheck, and gives a guided seed no result, so that hunt exits with 2. None of that gave a false pass or a false `nondeterminism`.
In 79 hunts under faults with one old worker of three, every hunt that was not guided had the right result.
