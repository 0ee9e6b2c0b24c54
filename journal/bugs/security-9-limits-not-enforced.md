# security-9: a build escaped its limits on memory and threads

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A build kept 4.5 GiB once its first thread had ended, or once it had answered. After answering, it also kept 200 threads.

## Cause

The sandbox read the first thread's status, which has no sizes once that thread has ended. And it looked at a process only while waiting for it.

## Fix

Each confined process has a thread in the driver that checks it ten times a second, from its start until it is reaped. A process whose first thread has
ended is killed, since an honest one is then exiting anyway. The systemd unit sets `MemoryMax`.

## Test

`sandbox::a_build_that_has_answered_is_still_held_to_its_limits` and `sandbox::a_build_cannot_hide_its_memory_by_ending_its_first_thread`, in `reprise/cli/tests/farm`.

## Cost

One sleeping thread for each confined process.

**Review.** The audit's script held in its four cases. A reading of the system-call filter found no other way to start a process or to hold memory that the status does not show.
Six more builds then ran on a worker: with `MAP_POPULATE`, page tables alone, pages made `PROT_NONE`, a first thread that ends late, and two names that imitate the status's fields.
Each was ended, by 4,162 MiB at most.
