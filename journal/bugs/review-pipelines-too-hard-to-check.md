# Two planted bugs were "history too hard" under some lucks

Found by the zoo's check.

## How it showed
With their patches, `abandoned-write-lands-late` ended as `unsupported` under 2 of 16 lucks, and `outdated-lookup-is-kept` under 5 of about 60. The histories were not linearizable, but that was not proved.

## Cause
The proofs that need no search knew only real time, and one key at a time. So they took a write that was given up to be possible at any later time, though it must precede its stream's next operation.
And a read that is stale only because an earlier read of its pipeline saw a later write of another key was left to the search, over all keys and dozens of concurrent writes.

## Fix
The proof for one key now uses the order of each stream. The search no longer tells states apart by a given-up write whose place has passed.
If it still gives up, `precedence.rs` gathers what must precede what, across keys, and looks for a cycle. All seven runs now end with a violation.

## Test
In `reprise/sim/tests/checker`: `no_search_is_needed_to_prove_that_it_overwrote_the_next_write_of_its_stream`, and `a_violation_across_keys_is_proved_among_more_writes_than_a_search_can_order`.
The comparison with brute force now covers writes that were given up, and checks on 120,000 histories that no cycle is found in a good one.

## Cost
Only a history on which the search has given up pays for the new proof, which has its own budget. A history can still be too hard, for example if its values repeat.

**Review.** No proof found a violation in 600,000 histories that one machine really produced, with every command, repeated values and lost replies (`chainkv/sim/tests/checks/good_histories.rs`),
nor in 100,000 each for the models of `RegisterClients` and of executables. Hunts of 1,000 seeds each on the Raft and omnipaxos examples found nothing.
