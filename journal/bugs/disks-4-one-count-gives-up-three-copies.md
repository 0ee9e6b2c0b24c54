# A repeated `DBSIZE` made tail after tail give up its data

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** With one bit on each of four nodes, a client repeated `DBSIZE` or `SCAN`. Three nodes went blank, and the cluster waited for `recover`. With rot on five, all five did.

**Cause.** Whichever job met damage decided what happened. Reads, lookups for writes and the sweep of transfer IDs ended the process at once.

**Fix.** Every job hands damage to `protocol/mend.rs`, and alone fails. A running node gives its data up in one place, and only while three others serve without it. A member first asks to be left out, as for a slow disk. A lookup for a write is repeated at each tick, and a checkpoint does without its sweep. Damage in a received snapshot costs only that copy.

**Not chosen.** Leaving as in a planned stop. That never ends, so five damaged nodes would all stay unfit for good.

**What went wrong.** The chain now changes before the process exits, and not after. `efficiency` took that for a change with no reason, in 300 of 300 runs with repeated rot. So the node tells the checks that it leaves, and they verify that its disk was really corrupted.

**Side effect.** The plan `emptied-node-displaces-a-member` now passes, since the node has left before it empties its disk, and is among the regressions. Such runs failed 16 times in 300 before, and 0 in 1,800 now. The rule for ties that it blamed is unchanged.

**Cost.** A read that meets rot waits for a chain change. In a chain of three it fails until a fourth node has joined, and a write that needs the rotten key holds up all writes.

**Left.** With rot in all five copies, `DBSIZE` gets no answer. Tables differ between nodes, so mending that needs repair by key range.

**Tests.** `requests_that_meet_rot_on_four_nodes_are_answered_with_no_operator`, `reads_that_meet_rot_on_all_five_leave_three_copies_that_take_writes`, in `chainkv/fuzz/tests/hostile/rot.rs`.
