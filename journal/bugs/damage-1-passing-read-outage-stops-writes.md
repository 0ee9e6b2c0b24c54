# A passing outage of reads stopped writes until the nodes were restarted

**Found by** the review of the fixes to the handling of damage, at e2ca4dad. The fix of engine-2 had caused it.

**How it showed.** Every read failed for 2 s on all five nodes. None merged again, so 4 MiB of data grew to 33 MiB of tables, and writes waited for room.

**Cause.** Eight failed tries, with no pause, counted as damage until a rebuild or a restart. With all five marked, none could be rebuilt.

**Fix.** The error names the bytes that were wanted. The node reads them again at each tick, and they count as damage only while that fails (`storage/damage.rs`). Then merges go on. Pauses between the eight tries would only have moved the limit to a longer outage.

**Cost.** Up to eight more reads for each tick, while a node has unreadable data. A device that is slow to fail them rests four times as long, for up to 10 s.

**Left.** A node whose reads still fail when it can be spared is rebuilt, though its outage might have passed later.

**Tests.** `merges_go_on_after_an_outage_of_reads_whatever_other_damage_is_known` and `writes_resume_after_an_outage_of_reads_that_has_filled_the_disks`, in `chainkv/fuzz/tests/hostile/rot.rs`.
