# tester-12: a hunt that checked nothing passed

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Rechecks used up `--seconds`. The hunt said "No failure in 0 checked seeds" and exited with 0, on a build that fails nearly every seed.
A farm's hunt did the same when its only worker died with its first lease, which is case (c) of FARM-3.

## Cause
Rechecks were exempt from `--budget` but not from `--seconds`, and nothing asked whether any run had been made.

## Fix
The time limit counts from the end of the last recheck, and no limit prevents a local hunt's first run. The verdict is `incomplete` if no run has a result,
if a campaign with no limit lacks any seed's result, or if a farm gave up a recheck. It goes by the results, and not by the farm's word.

## Test
`driver::verdicts::rechecks_leave_a_hunt_its_time_and_no_limit_is_too_small_for_one_run`, and `reprise/campaign/tests/verdict.rs`.

## Cost
A hunt with `--seconds` lasts longer by the time that its rechecks take. Stored totals have two more fields, which are zero in older records.

**Review.** An empty range was refused. Under a limit of 0.1 ms, a guided hunt still found a bug that fails every run. A hunt in which every run ends at an ignored panic exits with 0, as `--ignore` promises.
