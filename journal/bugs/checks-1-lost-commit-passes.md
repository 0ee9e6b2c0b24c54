# checks-1: lost commit passes

**Found by** the outside check of the checks of histories.

**How it showed.** A transaction read 1, wrote 2 and committed. All later reads gave 1, and every kind of `transaction_reads` passed.

**Cause.** The guarantees and the isolation level each chose their own order of a key's writes.

**Fix.** A write follows the version that its transaction read. That alone misses an order forced through another key, so the guarantees' order is also added to the dependencies, before the search for one order. That costs a second search for cycles.

**Test.** `one_order_of_writes_must_keep_both_the_level_and_the_guarantees`, `fresh_reads_of_blind_writes_agree_with_brute_force`.
