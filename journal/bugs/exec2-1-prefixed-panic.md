# exec2-1: a panic passed if a pipeline put words before it

**Found by** the second outside check of executables.

**How it showed.** With `server 2>&1 | sed "s/^/server: /" >>server.log`, a thread panicked and the hunt passed.

**Cause.** [The fix for stored data](exec-2-stored-data-is-a-panic.md) took the prefix for the start of a record.

**Fix.** The kernel keeps the last 256 lines from pipes that mention a panic. A line that contains one is also judged without what was put before it.

**Left.** A pipeline that both rewrites and prefixes the line still hides it.

**Cost.** Text from pipes is cut into lines and searched. That was not measured.

**Test.** `a_panic_counts_whatever_a_pipeline_puts_before_it`.
