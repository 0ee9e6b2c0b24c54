# A stopping node took its own pause for a client's silence

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** Pauses of 300 ms during a stop cut 20 of 48 pipelines.

**Cause.** Silence was the time since the gateway was last given input, though more was waiting in the kernel.

**Fix.** `Host::silent_for` counts only until the socket was last found empty. The real host times all its clients by a clock on which one turn of the loop lasts at most 100 ms. The gateway restarts its own timeouts after 2 s without a tick.

**Rejected.** Asking the kernel whether input waits. After a frozen machine wakes, none does until the client retransmits.

**Cost.** One more method for each host. A starved node gives slow clients longer.

**Tests.** `input_that_waits_for_a_stopping_node_is_not_taken_for_silence` in `chainkv/fuzz/tests/hostile/stopping.rs`, and `a_client_is_not_slow_because_its_node_stood_still` in `clients.rs` beside it.
