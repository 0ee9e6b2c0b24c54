# executables-3: a child's crash was never reported

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A program whose forked worker died of SIGSEGV every second passed.

## Cause

`end_process` reported only the main process.

## Fix

A child that dies of a fault's signal or of SIGABRT is a `program_crash`, unless another process sent that signal.

## Test

`a_child_that_faults_or_aborts_is_a_finding_unless_its_parent_sent_the_signal` in `reprise/cli/tests/executables/verdicts.rs`. The conformance suite `processes` crashes a child on
purpose, and now demands that report.

## Cost

A program that crashes a child on purpose has a finding, which `--ignore` can leave out. The audit's case `exit_statuses` is such a program, so
`tests/audit/executables/check` corrects the two promises that use it: it demands both reports, and then compares the rest with Linux.

**Review.** The crash of an orphan, of a child's second thread, of a spawned program, by a stack overflow, by a division, after a handler raised it
again, and with SIGCHLD ignored was reported each time. A child's SIGPIPE and a SIGABRT sent to its group were not.
