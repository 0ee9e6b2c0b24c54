# exec2-2: a traceback lost its last line

**Found by** the second outside check of executables.

**How it showed.** An exception that named a record from `wal.log` took the next line for its type. A mistake passed, and an expected exception was blamed.

**Cause.** The line was dropped as [a quotation](exec-1-copied-log-is-blamed.md).

**Fix.** A line that continues the machine's own trace or panic is always kept.

**Left.** A report whose first two lines were both read is still taken for a copy.

**Cost.** None.

**Test.** `a_traceback_keeps_a_last_line_that_names_what_was_read`.
