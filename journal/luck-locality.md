# Keeping luck local

**Problem.** Shrinking deletes faults one by one and keeps a deletion if the run still fails. If a
deletion reshuffles every later random draw, the failure vanishes for no reason and the fault stays.

**Options.**

1. One generator for the whole run.
2. One running counter for each link, node and client.
3. Draws keyed by party, purpose, millisecond and index within it (`luck.rs`).
4. As 3, and timers that drift back into phase. A restarted node's periodic timer keeps the phase
   of its boot for ever, so without this every later heartbeat falls in another millisecond. A timer
   that is due just before one of a scattering of luck-chosen moments now fires at that moment, at
   most 25% or 50 ms late (`world/timers.rs`).

**Measurement.** Two bugs were put into chainkv by hand: no lease wait, and members accepting
messages from any epoch. Seeds were 200 s long with dense faults. For each failing seed, one fault
that had taken effect and ended at least 30 s before the violation was deleted. The failure
survived if the same property broke within 3 s of the same time. Option 1 was imitated by changing
the plan's luck at the deleted fault's time, option 2 by ignoring the time in `Draws::next`, and
option 3 is `timer_slack_percent = 0`.

| Option | Deleted: crash, pause, partition, wipe and the like | Deleted: message, disk or clock fault |
|---|--:|--:|
| 1. One generator | 37 of 112, 33% | 34 of 97, 35% |
| 2. Counter for each party | 58 of 142, 41% | 79 of 113, 70% |
| 3. Keyed by millisecond | 86 of 159, 54% | 114 of 131, 87% |
| 4. And timers reconverge | 71 of 112, 63% | 82 of 97, 85% |

**Choice.** Option 4. Its gain over 3 is about one and a half standard errors, so it is likely but
not proven; it costs one hash for each timer set, and real timers are late too.

The figures understate locality, because "old" is only a stand-in for "irrelevant". An old crash
changes which node is the tail for the rest of the run, and no keying can undo that. Nine in ten of
the samples come from the second bug, which is the commoner.

**What failed.** The first version put the moments on a regular grid. The test
`a_restarted_node_falls_back_into_the_rhythm_that_it_would_have_had` showed two runs still 3 ms
apart after 850 periods. With a fixed grid nothing forces two phases to meet; with scattered moments
their distance is a random walk, which must reach zero.

**Related choices, not measured.** A fault's own draws are keyed by its kind and salt, never its
time, target or strength, so that the shrinker can change those. Links and buggify sites count
their draws whether or not a fault is in force, so that narrowing a window changes no decision in
it. Events due at the same moment are ordered by party before order of scheduling.
