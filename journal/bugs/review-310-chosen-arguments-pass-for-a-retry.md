# review-310: a transfer with chosen arguments passed for a retry of another

Found by a tester of the store's clients. What is left is a limit: [IDs for every write](../ids-for-every-write.md) says why.

## How it showed
A second transfer reused an ID, with another payee and amount. It got `1`, and not `ERR`, although nothing was paid. The pair of names took 36 core-seconds to find, and needs no fault.

## Cause
An ID's record held only a 64-bit XXH3 of the arguments, which is no defence against chosen input. The store's other hashes place keys or detect damage, and none stands for a client's input in a comparison.

## Fix
A new record holds 160 bits of BLAKE2b. It begins with a zero byte, so both kinds can share a bucket. A command that format 1 logged still writes the old kind, so that replicas agree.

**What is left.** A record that format 1 wrote is still compared by its XXH3, until it expires. No fix is possible: the arguments were not kept, and refusing all such IDs would refuse true retries.

## Test
In `chainkv/fuzz/tests/hostile/transfer_ids.rs`, `an_id_is_refused_for_other_arguments_that_were_chosen_to_collide` failed without the fix, and `a_record_of_format_1_still_answers_beside_a_new_one` guards the upgrade.
`an_id_of_format_1_is_refused_…` is expected to fail. The simulator's clients do not choose collisions, so the zoo has no patch.

## Cost
About 12 bytes for each ID, which is 1.2 GB at full retention, and a dependency on `blake2b_simd`. The hash's time was not measured.
The records changed within disk format 2, which has not been released: no earlier commit of that format may open a directory or share a cluster with this one.

**Review.** The original case passes. Fifteen upgrades from 3b9bb35 under load, with 665,000 transfers, 79 kills and 46 restored backups, answered every sampled retry as before, and refused its ID for another amount.
But a rolling upgrade from bba2e3ed left replicas with different balances: see [review-371](review-371-rolling-upgrade-splits-balances.md). With that fixed, four upgrades from bba2e3ed that stopped all five passed the same checks. No existing test was weakened.
