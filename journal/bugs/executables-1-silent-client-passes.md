# executables-1: a system that serves nobody passed

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

With the server on the wrong port, a client that prints nothing until it has connected passed every seed, and `verify` said `fixed`.

## Cause

Liveness was checked only for machines that had printed a call in the same run.

## Fix

The build records which machines printed a history in the trial run, and each must get somewhere in every run. A run in which no call
succeeds at all fails as `liveness: no work shown` if a client is still running and none reached an assertion. That is a finding and not a
refusal to build, so that the programs' output can be read in a replay.

## Test

`a_client_that_never_reaches_its_server_does_not_pass` and `a_client_that_printed_a_history_without_faults_must_print_one_in_every_run` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost

A system whose only clients print neither a history nor an assertion no longer passes. List such a load generator as a `[[node]]`.
A client that is silent even in the trial run, beside another that works, is still taken for a helper.

**Review.** Two dead systems still passed: one whose client gives up in silence with status 0, and one whose client asserts only at its start.
Now an assertion counts only after its machine has had input from another, and faults excuse a client that ended only if the trial run showed work.
A server that dies later is found too: by a client that exits although it ran on in the trial run, or by the end of all replies. Tests:
`a_client_that_gives_up_in_silence_or_asserts_only_at_its_start_shows_no_work` and
`a_server_that_is_deaf_after_a_restart_fails_although_its_client_gives_up_or_only_asserts`. The cost: a system whose only clients are silent commands
no longer passes, and a workload that runs for ever must not exit with 0 under faults.

**Review.** Both tests fail with the checks of liveness as they were before. The five examples still pass, on four seeds each.
