# SIM-9: what a killed handler would have done next was reported as a panic or a hang

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** After a crash inside it, a handler that asserted that two connections differ panicked, and one that synced until 20 ms had passed never ended.

**Cause.** The rest of a killed handler still runs, and got answers that no host gives: one ID for every connection, and syncs that took no time.

**Fix.** It gets a new ID for each connection, whose peer it can ask for, and what it writes stays unsent. Its syncs take time on the clocks that it reads, though not for the machine, so the kill is not put off.

**Test.** `a_killed_handler_gets_connections_that_differ_and_that_fill` and `time_passes_in_the_rest_of_a_killed_handler_but_does_not_put_off_the_kill` in `reprise/sim/tests/sim/waits.rs`.

**Cost.** None seen.

**Review.** A killed handler was still told that its new connection led to a client, and that nothing it wrote was queued, so a loop that fills a connection would not end. Both are fixed, and the test failed before.
