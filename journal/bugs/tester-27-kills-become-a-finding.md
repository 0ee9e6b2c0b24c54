# tester-27: kills from outside became a finding

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Three `kill -9`s of a correct system's busy process gave "nondeterminism: an unidentified source".

## Cause
Two silent deaths at one handler were blamed on the system. The next run passed, which made a mismatch.

## Fix
SIGKILL is never blamed, since a system's own calls of `kill` are trapped. Any other silent death must repeat in eight fresh processes. If another run then gets past it, the check starts again.
Kills that do not stop are an error, and no finding. A farm's workers use the same runner.

## Test
`supervision::crashes::processes_that_are_killed_again_and_again_in_one_handler_are_not_blamed`.

## Cost
A real crash that leaves no message takes eight runs, not two. A run that the kernel always kills for memory stops the hunt with an error.

**Review.** Hunts of a correct system passed under 37 to 68 random signals to their processes, with each of SIGKILL, SIGTERM, SIGSEGV and SIGABRT. The test fails if two deaths are blamed, SIGKILL included.
