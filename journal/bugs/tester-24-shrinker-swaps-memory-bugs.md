# tester-24: one memory bug was shrunk into another

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

The plan of "allocated more than 1024 MiB in `load_index`" showed `grow_cache`.

## Cause

Any two failures of `memory` or `event_storm` counted as one bug, because tight limits stop growth at another place.

## Fix

That holds only under tight limits. Under the real ones, a plan must show the original failure.

## Test

`driver/tests/triage/same_bug.rs`: `one_memory_bug_is_not_shrunk_into_another`.

## Cost

A leak that meets the limit in a different function in each run shrinks less.

**Review.** A large allocation beside a gradual leak, beside a legal one of 600 MiB, and beside an event storm: each plan showed its
finding's symptom. Two functions whose headers start with an attribute are one finding, under the name of the function above them. That is
open, as review-44.
