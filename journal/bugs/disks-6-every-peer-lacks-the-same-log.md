# A rebuild never ended if every peer lacked the same checkpointed log

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** The oldest log file had rotted, or was deleted, on four nodes. The fifth was replaced, and was still blank after 70 s.

**Cause.** Each peer noted the damage and gave no answer. None offered a snapshot.

**Fix.** As for disks-1: the peer trims that log, and offers a snapshot. It is no longer rebuilt for it.

**Cost.** None.

**Tests.** `a_rebuild_ends_though_all_peers_lack_the_same_checkpointed_log`, in `chainkv/fuzz/tests/hostile/rot.rs`.
