# review-212: a hunt could stay stopped after SIGCONT, or go on after SIGSTOP

Found by a review of the fixes that followed the audit.

## How it showed
A hunt was sent SIGTSTP during a save, and SIGCONT 10 ms later. It stopped at the end of the save, and stayed so.
The opposite was found by reading: a waiting hunt would continue a frozen one that does not catch SIGTSTP, as older versions do not. With no terminal, that one would not stop again.

## Cause
tester-38's fix puts off a pause until the save has ended, and did not ask whether it was still wanted. Nor did it ask what the frozen process does on SIGTSTP.

## Fix
SIGCONT is blocked, so it stays pending until the next signal to stop, and a pause is dropped if it is pending. A frozen process is continued only if it catches SIGTSTP and does not block it.

## Test
`driver::stopping::a_hunt_that_is_continued_before_its_pause_begins_goes_on`, and a unit test in `state/frozen.rs`.

## Cost
A SIGCONT that falls between that look and the stop itself is still lost. A frozen hunt of an older version holds up the others.
