# lfix-1: a pipeline's prefix hid uncaught exceptions and Go's fatal errors

**Found by** the outside check of the local fixes, at 9fe8da5a.

**How it showed.** With `server 2>&1 | sed "s/^/server: /" >>server.log`, a Python thread died of a `KeyError`, and the hunt passed.

**Cause.** [The prefix](exec2-1-prefixed-panic.md) was known only for lines that mention a panic.

**Fix.** The kernel keeps the last 1,024 lines from pipes that are some process's standard error. Each machine's lines are also kept without what was put before one of those, and a report is looked for in both forms. Judging only the bare form would spoil `RuntimeError: <a child's output>`.

**Cost.** Each printed line is compared with those lines. Three seeds that each sent 300,000 lines through `sed` took 11 s, against 3 to 4 s (one sample, on a busy machine). That was with the lines of every pipe, which also [got a value blamed](xv-3-piped-value-is-blamed.md).

**Test.** `an_uncaught_exception_has_its_symptom_whatever_a_pipeline_puts_before_it`, and `a_pipelines_prefix_hides_no_logged_exception`.
