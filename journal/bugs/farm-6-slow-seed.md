# FARM-6, and the farm's half of FARM-3: A seed that workers could not finish or report

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A seed over `--run-limit` went from worker to worker for ever, or ended its campaign. In a hunt with a limit it gave a pass, and so did a
symptom of 11 kB, and the death of the only worker.

## Cause

Errors were counted against workers, were forgotten after a minute, and were not looked at once a limit was reached. A worker threw away a
failure that was over the farm's bounds.

## Fix

A worker names the seed at which it stopped. That seed is issued again by itself, to another worker if there is one. After three failures,
or nine lost workers, its result is an `unsupported` failure, which a real one replaces if it comes late. A limit waits for such seeds, as
for those of FARM-5. A failure is cut to the bounds, with a hash in place of what a symptom loses.
Seeds that die with a worker each time are kept apart, so that only the one that kills it is given up.

## Test

`limits` in `reprise/farm/tests/database`. `a_seed_over_the_run_limit_gets_a_result_that_is_no_pass` in `reprise/cli/tests/farm`. The test
in `api/abridge.rs`.
For FARM-3, each part of the fix was undone in turn. Four tests in `limits` fail if no seed is blamed, and two if a limit does not wait for lost seeds.
The test in `abridge.rs` fails if nothing is cut, but passed when the executor did not call that, so `worker/executor/process.rs` has a test too.

## Cost

A slow seed takes three times the run limit. A symptom of over 32 KiB differs from a local hunt's.

**Review.** A hunt of two seconds with a seed over the run limit waited for that seed, and exited with 2. A late pass does not turn such a seed into nondeterminism.
