# review-42: a hunt passed although every run ended at an ignored panic

Found by a review of the fixes that followed the audit.

## How it showed
A node panicked at each boot. With `--ignore` for that, a hunt of 50 seeds exited with 0.

## Cause
No run gets past a crash, a hang or a failed assertion, but each counted as checked.

## Fix
An outcome says whether the run was cut short before its final checks, and the totals count such runs. If that is over nine in ten of the seeds, or of the short runs, `Report::verdict` is `incomplete`, locally, on a farm and in JUnit.

## Test
`driver::verdicts::a_hunt_whose_every_run_ends_at_an_ignored_failure_does_not_pass`.
`a_panic_that_an_earlier_version_recorded_can_be_ignored` expected 0 of a hunt whose only run panicked. It now demands that the panic is ignored and the verdict is `incomplete`.

## Cost
The tenth is a matter of judgement; the JSON has `runs_cut_short`. Outcomes and totals gain a field that older ones may lack.

**Review.** A hunt still passed if a few of 100 seeds escaped the panic, or if only its short runs did. Both are fixed
(`a_few_runs_that_escape_an_ignored_panic_do_not_pass_a_hunt`, `short_runs_do_not_pass_a_hunt_whose_seeds_all_end_at_an_ignored_panic`).
