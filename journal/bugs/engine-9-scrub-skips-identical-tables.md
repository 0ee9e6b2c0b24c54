# The scrub read only one of several identical tables

**Found by** the outside check of the store's disks, at 38dd6d1f.

**How it showed.** Three tables had the same bytes, and a different one rotted on each of three nodes. One node noticed in 30 periods.

**Cause.** Tables were read in the order of their checksums, and the next job went on from the checksum plus one.

**Fix.** They are ordered by a hash of their names. The IDs themselves would not do: a process starts at a random place, which is fair only if the order is spread evenly.

**Cost.** A name is hashed for each comparison, off the event loop. Not measured.

**Test.** `the_scrub_reads_each_of_several_tables_with_the_same_bytes`, in `chainkv/fuzz/tests/hostile/rot.rs`.
