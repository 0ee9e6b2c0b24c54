# A passing outage of reads ended all scrubbing and mending

**Found by** the review of the fixes to the handling of damage, at e2ca4dad.

**How it showed.** After every read had failed for 2 s, `status` called five sound nodes damaged, for which the manual advised a restore. A bit that flipped later was not mended.

**Cause and fix.** Those of damage-1. A marked node does not scrub and does not count as a source, and nothing took the mark back.

**Test.** `rot_is_found_and_mended_after_an_outage_of_reads`, in `chainkv/fuzz/tests/hostile/rot.rs`.
