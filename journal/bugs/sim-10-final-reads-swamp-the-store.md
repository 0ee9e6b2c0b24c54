# SIM-10: the ready-made register clients swamped a healthy store, and then reported `liveness`

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** The unmodified omnipaxos example failed with "writes stuck", with 500 keys and no fault.

**Cause.** In the calm the clients sent a read of every unread key at once, and again each 250 ms while the earlier ones still waited.

**Fix.** Those reads go through one window, which begins at four, grows with each prompt reply, and closes again after a failure. No key is asked for twice at once.
`RegisterClients::last_progress` puts the deadline off while keys are still being read.

**Test.** `the_final_reads_do_not_swamp_a_slow_store_with_many_keys` in `reprise/sim/tests/registers.rs`.

**Cost.** A system that uses these clients must pass on one more method to get the extra time.

**Review.** The omnipaxos example passed 40 seeds with 2,000 keys under faults, and 40 with 5,000 keys and no fault.
