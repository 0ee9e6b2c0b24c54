# exec-1: a copy of a log made an excused panic a finding

**Found by** the outside check of executables.

**How it showed.** A node rightly panicked over a failed sync. Its next start ran `cat run.log >>all.log`, and 6 seeds of 6 were a `program_panic`.

**Cause.** [The reading of log files](kt-15-death-logged-to-a-file.md) took whatever a process wrote for its own words. Printing an old log had always had that effect.

**Fix.** The kernel remembers which lines each process has read from logs, and follows them through pipes (`io/quotations.rs`). Such a line is a quotation, even with a prefix. In a file it is not judged. If it is printed, it has the excuse of any earlier process. A line counts anyway while a thread is in Rust's panic hook, or in Python's.

**Rejected.** Skipping lines that were seen before would hide the same panic when it has no excuse. Skipping processes that read logs would skip every database.

**Left.** A copy that changes more than the start of each line is not recognised. Nor is a program's own report, if it has read the very same lines.

**Cost.** Each line that is read from a log is hashed. That was not measured.

**Test.** `an_excused_failure_is_not_blamed_when_its_log_is_copied_but_is_when_it_happens_again`.
