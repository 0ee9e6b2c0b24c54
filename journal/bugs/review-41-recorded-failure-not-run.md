# review-41: `verify` said `fixed` before it had run a recorded failure that still failed

Found by a review of the fixes that followed the audit.

## How it showed
A common bug and a rare one shared a finding of 1,000 long seeds. After the common one was fixed, `verify` said `fixed`, though seed 900 still failed.

## Cause
Recorded failures shared a limit on simulated events with fresh seeds, and a list that was cut at 50,000. What was left over was only counted.
They also ran with the finding's filters, so one could end at a violation that its own hunt had ignored.

## Fix
Recorded failures are a list of their own, made into plans one at a time (`cli/src/recorded_failures.rs`). No limit applies while the verdict is still `fixed`.
Each keeps its own hunt's filters. A short run whose plan is missing is an error. A short run is run without any name that the new build has lost.
If the build still refuses one, the verdict is `inconclusive`, and `failures_not_rerun` counts it.

## Test
`triage::verify::every_recorded_failure_is_run_however_long_they_are`, and `driver::rechecks::verify_runs_more_recorded_failures_than_it_would_fresh_seeds`.
The second used to expect `fixed` under `--seeds 20` with 1,490 failures not run, and now demands that they all run.

## Cost
A real fix costs about as much CPU time as its recorded failures took to check. `--seeds` no longer shortens that.

**Review.** `verify` still said `fixed` when the new build refused 200 of 201 recorded failures for a setting that it lacked, and when it refused their profile.
Both are fixed (`a_recorded_short_run_is_run_without_a_setting_that_the_build_has_lost`, `no_fix_is_accepted_while_the_build_refuses_a_recorded_failures_profile`).
