# exec-2: stored data was called a panic

**Found by** the outside check of executables.

**How it showed.** A JSON record in `wal.log` quoted a Rust panic, and 6 seeds of 6 failed.

**Cause.** Rust's words counted anywhere in a line of a file that is named like a log.

**Fix.** In a file, a panic counts only if a thread is panicking, if no words come before it, or if the line has a logger's level. Input from the network or from any file that mentions a panic or an exception is [remembered as a quotation](exec-1-copied-log-is-blamed.md), so a client may store any report.

**Rejected.** Asking only the stack would miss stripped programs, and loggers that write from a thread of their own.

**Cost.** All that is read from files and sockets is searched for four words. That was not measured.

**Test.** `a_stored_value_may_quote_a_panic_or_an_exception`, `among_data_a_panic_counts_only_as_a_loggers_message`.
