# One unreadable sector in checkpointed log stopped a boot

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** After a restart of all five, that node exited in a loop, and the others waited with `absent_nodes`.

**Cause.** A boot went round wrong bytes in old log files, but not round a failed read.

**Fix.** It goes round both. A failed read of a file that it needs still ends it with nothing set aside, since an outage that all nodes share must not blank them all.

**Cost.** None.

**Tests.** `a_boot_does_without_unreadable_checkpointed_log_and_sets_nothing_aside_for_other`, in `chainkv/fuzz/tests/hostile/rot.rs`.
