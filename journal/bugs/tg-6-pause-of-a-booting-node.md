# tg-6: a story's `pause` did nothing as its first step, or straight after `restart`

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** The paused node answered in 20 of 20 seeds, and the story passed.

**Cause.** Faults fire before the boots of their moment. The pause found no process, yet counted as fired.

**Fix.** A pause that is placed exactly at a boot takes effect straight after it. One that stops no process in any run fails the story. The order of events is as it was, so that stored plans keep their traces.

**Test.** `a_pause_holds_a_node_that_is_just_booting_and_does_not_fire_on_one_that_is_down` in `reprise/driver/tests/harness.rs`.
