# exec2-6: an unread table passed among nine

**Found by** the second outside check of executables.

**How it showed.** `app:audit:N` was never read. That showed with eight tables under `app`, and not with nine.

**Cause.** Over eight words in one place were taken for IDs.

**Fix.** A word that is in eight or more keys of the trial run is a table among up to 32 words.

**Left.** Over eight tables with fewer keys are one family: `app:stock:1` looks just like `cart:alice:1`, which need not be read for each user.

No rule on a history can close this. One program keeps nine tables, each with code of its own, and reads eight. Another keeps nine users with the same code, and reads a sample of eight. With the same words their histories are equal. A lower threshold refuses the second, as in [exec2-3](exec2-3-id-is-a-family.md).

**Cost.** Up to 32 users with eight keys each are judged apart too. `may_not_reach` exempts them.

**Test.** `a_hunt_must_read_back_each_kind_of_key_that_it_writes`, `each_of_many_small_tables_must_be_read_back`.

**Later.** [Proof of success](../proof-of-success.md) tells how what was left here was ended.
