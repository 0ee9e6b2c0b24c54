# `chainkv_lease` stayed 1 after the lease had expired

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** It was still 1 eight seconds after three nodes were killed.

**Cause.** The status gave the last verdict, which only a read or a finished round renewed.

**Fix.** It compares the lease's age with the time of the last tick.

**Cost.** None. The value may be one tick old, like the rest of the status.

**Tests.** `a_lease_that_has_run_out_is_not_reported`, in `chainkv/fuzz/tests/hostile/preconditions.rs`.
