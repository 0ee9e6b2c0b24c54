# review-farm-10: A build could use a worker's processor while it had no work

Found by a review of the fixes that followed the audit.

## How it showed

A build answered a request and then spun. It was never ended, and nobody was charged.

## Cause

Time was limited only while the driver waited for an answer.

## Fix

The thread that watches a confined process adds up the CPU time of the ticks for which it had no work, less 2% of each. The sandbox ends it at 2 s,
plus 20 s for each GiB that it has held.

## Test

The case `spin` of `sandbox::a_build_that_has_answered_is_still_held_to_its_limits`, in `reprise/cli/tests/farm`.

## Cost

One more read of `/proc` ten times a second for each idle process. Pauses shorter than a tick, 0.1 s, are not measured.

**Review.** A build that spun in a second thread after it had answered, also under a name that imitates `/proc/PID/stat`, was stopped at 2.2 s of CPU time.
