# KT-15: a death that is logged to a file passes

**Found by** a reading of the project's own records.

**How it showed.** An uncaught exception looked like an exit on purpose.

**Cause.** Only standard output and standard error were read.

**Fix.** Text that goes to a redirected standard error, or to a file that is named like a log, is read in the same way, but apart. Since it may be data, Go's `panic:` counts there only with its stacks. A Python script that returns from `main` with status 1 had an uncaught exception, whatever its hook printed.

**Left.** A handler that prints in its own format and then exits by itself does just what a program does that stops on purpose. If it logs the stack, the exception is listed, and `expected_exceptions` makes it a finding.

**Cost.** Each line of such a file is examined. That was not measured.

**Test.** `a_death_that_is_logged_to_a_file_is_found_and_data_in_one_is_not`, `pythons_own_handler_hides_no_uncaught_exception`. For what is left, `a_nodes_error_status_is_a_finding_whatever_it_logged_unless_it_is_listed`.

**Later.** [Proof of success](../proof-of-success.md) tells how what was left here was ended.
