# SIM-13: profiles that no system could pass were accepted

Found by the audit of 3b9bb35, in its review of the simulator.

## How it showed
With `calm = "0s"`, the template and omnipaxos failed `liveness`. With 100 million keys, omnipaxos ran out of memory before its first event.

## Cause
Any calm was allowed. The ready-made clients and their checker kept tables of all keys.

## Fix
While `liveness` is reported, a calm is refused if it is under 500 ms, or under both the reference profile's calm and twice its reaction time.
The clients keep only the keys that were used. Their audit reads the first 5,000 keys, and any other that was written.

## Test
`a_calm_in_which_no_store_could_recover_is_refused_unless_liveness_is_left_out` and `of_a_hundred_million_keys_those_that_were_written_are_read_back`, in `reprise/sim/tests/registers.rs`.

## Cost
A profile with such a calm must lengthen it. Traces with up to 5,000 keys are unchanged.

**Review.** chainkv passed 40 seeds of a minute with a calm of 8 s, the shortest that it accepts.
