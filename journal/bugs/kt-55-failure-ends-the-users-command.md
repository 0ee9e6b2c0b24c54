# KT-55: a failure cut `replay --exec-at` short

**Found by** a reading of the project's own records.

**How it showed.** A command that was started shortly before the failure, or before the end of the run, gave an error and no output.

**Cause.** The checks went on, and ended the run.

**Fix.** Nothing that the programs do is judged while the command runs, and the run waits for it, up to `finish_within`. If its machine's own program ends, it gives its output so far.

**Left.** A deadlock or a hang still ends the run, and so does a failure that the ready-made Redis clients find at once.

**Cost.** None.

**Test.** `a_command_outlasts_a_failure_and_the_end_of_its_run`.
