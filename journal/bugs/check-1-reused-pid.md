# check-1: The database's check took a live process for a dead one

Found by a failure of the database's own check.

## How it showed

On 9698340, `strangers_hold_silent_connections` failed with "a member gave up on a healthy Patroni". A member that does so logs it, and none had.

## Cause

The check found processes with `psutil.process_iter`, which keeps its objects by PID. A busy machine with 32,768 PIDs soon reuses one.
The object then stands for the old process: it says that it is not running, sorts as the oldest, and refuses to send a signal.
That fits the failure, but the PIDs of that run were not recorded.

## Fix

`Machine.processes` makes a new object for each process every time. No scenario, limit or assertion changed.

## Test

By hand, in a PID namespace: a process was listed and killed, and another was given its PID through `ns_last_pid`. The check called the second one dead before the fix, and running after it.
That scenario and three others then passed, in one run.

## Cost

None that was measured.
