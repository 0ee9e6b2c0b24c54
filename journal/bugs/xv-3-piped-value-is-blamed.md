# xv-3: a logged value that quotes an exception was blamed if it came through a pipe

**Found by** the outside check of the last fixes of verdicts. The fix of [lfix-1](lfix-1-prefix-hides-exceptions.md) brought it.

**How it showed.** `v=$(echo "$0"); echo "put job:7 $v" >>server.log` was a `program_panic` when the value began with `Exception in thread "main"`.

**Cause.** Any words before a line that lately came through a pipe were taken for a pipeline's prefix.

**A wrong guess.** It seemed undecidable, since a filter such as `while read it; do echo "server: $it"; done` makes the same reads and writes for a true report. But the writer differs: a runtime reports to its standard error.

**Fix.** Only a pipe that some process has written to as its standard error has its lines kept.

**Test.** `a_logged_value_is_not_blamed_although_it_came_through_a_pipe`.
