# tg-6: a story's `pause` did nothing as its first step, or straight after `restart`

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** The paused node answered in 20 of 20 seeds, and the story passed.

**Cause.** Faults fire before the boots of their moment. The pause found no process, yet counted as fired.

**Fix.** A pause with a `crash_point`, as a story's has, waits for the boot if it finds no process. The order of events is as it was.

**Rejected.** Failing a story whose pause stops nothing. The store's random stories pause nodes that may be down.

**Test.** `a_pause_holds_a_node_that_has_yet_to_boot` in `reprise/driver/tests/harness.rs`.
