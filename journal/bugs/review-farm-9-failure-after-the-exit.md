# review-farm-9: A hunt that has exited keeps its status when a failure arrives late (open)

Found by a review of the fixes that followed the audit.

## How it showed

A worker saw a seed fail, and was cut off. The seed passed on another worker, and the hunt exited with 0. The failure came later. The copy in the state
directory still said `passed`, and nothing told the user.

## Cause

Until it is heard from, a worker that is cut off with a failure looks exactly like one that died with none. A hunt that waited for it would never end
after a worker's death. One that refused to pass would fail whenever a machine is lost, though every seed has passed. The farm promises neither, so the exit
status cannot be fixed. The lost lease's seeds are checked again, so of those only a failure that does not repeat is affected. Its short runs depend on the
corpus, and the next worker may make others.

## Fix

Partial. A campaign's status says whether a late result has reopened it. Each hunt on a farm copies again the campaigns of its state directory that had
passed and were reopened, and warns of those that no longer pass. It looks at the 100 that closed last.

The hunt itself says how many leases expired with no word from their workers, in its summary if it passes, and as `silent_leases` in JSON. A job that would
rather fail whenever a machine is lost can test that. It is a warning and no fix: the exit status is still 0.

Running the lost seeds on several workers would not help either, since a failure may show on one machine only. Nor would a longer wait, since a cut can outlast any.

## Test

`the_next_hunt_tells_of_a_failure_that_came_after_an_earlier_one_had_passed` in `reprise/cli/tests/farm/troubles.rs`. Beside it,
`known_issue_a_hunt_passes_though_a_worker_that_is_cut_off_has_a_failure` shows the bug, and is expected to fail.

## Cost

One more request at the end of a hunt. A job that starts from an empty state directory is not told.

**Review.** The argument holds: up to the exit, the coordinator has the same messages whether the silent worker has a failure or not, so any rule gives both
the same status. The review added the test that is expected to fail, and the remark on short runs.

A second review agrees for a worker that is silent. It found one case where the worker is not, and that could be fixed: [review-155](review-155-refused-failure.md).
[review-270](review-270-every-notice-is-refused.md) has the rest of that case.
