# exec-4: unread keys passed if they shared a prefix

**Found by** the outside check of executables.

**How it showed.** `app:acct:1` was read and `app:audit:N` never, and the hunt passed.

**Cause.** A family of keys went by its first word.

**Fix.** It goes by up to five words, without numbers, and without any place at which the trial run had over eight different words. A key counts for its narrowest family, so `order:1:state` does not stand for `order:1`.

**Left.** Only the first 32 families are judged apart.

**Cost.** Hunts that passed may now exit with 2. An entry of `may_not_reach` covers all families that begin with it.

**Test.** `a_hunt_must_read_back_each_kind_of_key_that_it_writes`, `a_family_goes_by_every_word_that_recurs_and_is_no_number`.
