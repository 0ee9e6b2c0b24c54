# checks-8: nothing to check passes

**Found by** the outside check of the checks of histories.

**How it showed.** Hunts passed in which no read could have shown any write.

**Cause.** One empty read after another counted as a test, and linearizability had no such test.

**Fix.** Some read must be bound by a write, or by a read that found something. Linearizable writes need some read that succeeded. One tested key is still enough, since clients move on to new ones.

**Test.** `reads_that_no_write_binds_test_nothing`, `writes_that_nobody_reads_are_no_pass`.
