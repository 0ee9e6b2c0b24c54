# review-farm-9: A hunt that has exited keeps its status when a failure arrives late (open)

## How it showed

A worker saw a seed fail, and was cut off. The seed passed on another worker, and the hunt exited with 0. The failure came later. The copy in the state
directory still said `passed`, and nothing told the user.

## Cause

Until it is heard from, a worker that is cut off with a failure looks exactly like one that died with none. A hunt that waited for it would never end
after a worker's death. One that refused to pass would fail whenever a machine is lost, though every seed has passed. The farm promises neither, so the exit
status cannot be fixed. Only a failure that does not repeat is affected, since the lost lease's work is done again.

## Fix

Partial. A campaign's status says whether a late result has reopened it. Each hunt on a farm copies again the campaigns of its state directory that had
passed and were reopened, and warns of those that no longer pass. It looks at the 100 that closed last.

## Test

`the_next_hunt_tells_of_a_failure_that_came_after_an_earlier_one_had_passed` in `reprise/cli/tests/farm/troubles.rs`. It also shows the exit status of 0.

## Cost

One more request at the end of a hunt. A job that starts from an empty state directory is not told.
