# Guards that new rules had weakened

A review found that four zoo proofs showed less than they once did.

**`rank-by-length`** is a safety bug, but its plan had come to fail first by endless chain changes, and
`efficiency` had been added to its `Breaks`. That is taken out again. The plan now restarts all five nodes
while the deposed head is down, so that the next quorum chooses between its longer log and the newer one.
With the patch it breaks `durability` under 64 of 64 lucks. Without, it passes under 200 of 200.

**Three patches** also remove all or part of the rule by which a node with bad links steps aside, since that
rule hides their mistakes. So each mistake needs a test of its own. Each of these failed with the mistake put
back and that rule left in:

| Mistake | Test | How it failed |
|---|---|---|
| `half-deaf-node-spoils-every-chain` | `a_node_that_hears_only_the_head_shuts_out_no_other_wherever_it_ranks` (new) | The wrong members were picked. |
| `proposer-waits-for-a-member-that-is-ahead` | `a_proposer_starts_again_at_once_when_a_member_has_passed_its_log` (new) | The next proposal took 4.4 s, against a limit of 0.3 s. |
| `deaf-head-stops-all-writes` | `each_incident_gets_its_verdict_in_time`, row "a node hears nobody" | The node was evicted as slow, and not for its one-way link. |

**Two more patches** were widened in the same way. The five parts of `lossy-node-pays-nothing` have a test each in `chainkv/fuzz/tests/schedules/lossy.rs`,
which failed with only that part taken out:

| Part | Test |
|---|---|
| Missed heartbeats make a node slow | `a_node_that_misses_every_other_heartbeat_*` |
| A seal from outside is ignored | `a_sound_chain_ignores_a_seal_from_outside` |
| A proposer's waits are bounded | `a_proposer_soon_goes_on_without_*` |
| A silent member is put on probation | `a_member_that_is_dropped_as_silent_*` |
| The tail's word ends the lease wait | `late_word_from_the_tail_*` |

`slow-link-stays-in-chain` needed no new test: with only its first mistake put back, the row "a link is slow" of `each_incident_gets_its_verdict_in_time` fails.
