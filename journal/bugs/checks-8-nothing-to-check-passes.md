# checks-8: nothing to check passes

**Found by** the outside check of the checks of histories.

**How it showed.** Hunts passed in which no read could have shown any write.

**Cause.** One empty read after another counted as a test, and linearizability had no such test.

**Fix.** Some read must be bound by a write, or by a read that found something. Linearizable writes need some read that succeeded. One tested key is enough for a run, since clients move on to new ones, and some read only after a restart.
So the hunt judges the rest: each family of keys that is written, such as `order*`, must be read afterwards in some run.

**Test.** `reads_that_no_write_binds_test_nothing`, `writes_that_nobody_reads_are_no_pass`, `a_hunt_must_read_back_each_kind_of_key_that_it_writes`.
