# executables-1: a system that serves nobody passed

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

**Review.** Read for systems that still pass while dead, and ran the five examples, which still pass. Two such systems remain, since nothing tells
them from helpers: a client that gives up in silence with status 0, and one whose only sign of life is an assertion at its start.
