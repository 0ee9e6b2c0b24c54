# checks-15: late items pass

**Found by** the outside check of the checks of histories.

**How it showed.** With `converge_within = "2s"`, an item that came after 11 s of empty replies passed.

**Cause.** Queues and logs asked only whether an item ever came.

**Fix.** Every empty reply is judged. A log's reader that starts late has that time from its first call, since a new consumer's first polls are often empty.

**Test.** `an_item_must_come_within_the_stated_time`, `logs_agree_with_brute_force`.
