# KT-40: a program that checks its own code is blamed

**Found by** a reading of the project's own records.

**How it showed.** A program that compared a function that it had run with a copy was a `program_crash`.

**Cause.** The run that confirms a failure kept every patch that had run.

**Fix.** Most patches only count turns and preemption points. If no count ran out before the failure, as at a self-test, they had no effect, and that run leaves them out too. The failure then goes, and the verdict is `unsupported`.

**Rejected.** Always leaving them out changes the schedule, and so would excuse real races. Execute-only pages need protection keys.

**Left.** Such a program still cannot be hunted. It is blamed if the code that it checks has made a system call or asked the processor, or if the check comes after a preemption or a long computation.

**Test.** `a_program_that_checks_code_which_it_runs_is_not_blamed`, and `a_program_that_checks_the_code_of_its_system_calls_is_not_blamed_but_one_that_does_not_is`.

**Later.** [Doubted failures](../doubted-failures.md) tells how what was left here was ended.
