# A node that found damage on a full disk never booted

**Found by** the outside check of the store's disks, at 38dd6d1f.

**How it showed.** It exited over 170 times in 40 s. Its `aside.*` took 37 MiB, and a copy needed 2.

**Cause.** The boot had to write an empty manifest, and only a running node deletes `aside.*`.

**Fix.** If that manifest does not fit, the node runs blank in memory for up to 3 s, and writes, reports and copies nothing. If it hears a chain serve, it deletes those files. Either way it exits, and the next process tries again.

**Not chosen.** Deleting them at boot, when they may be the last copy. A reserve file, which existing directories lack, and whose room another writer may take.

**Cost.** One more restart.

**Tests.** `damaged_files_that_fill_a_disk_go_once_a_chain_serves_and_no_sooner`, in `chainkv/fuzz/tests/hostile/rot.rs`.
