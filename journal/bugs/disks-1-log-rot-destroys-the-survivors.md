# One bit in the log made the last survivors give up all their data

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** Three disks were lost and replaced. The newcomers fetched the log from its start, and met one rotten bit on each survivor, in a file that the checkpoint covered. Both set everything aside, and `recover` asked for a backup.

**Cause.** After 3 s without a chain, damage in a read for a peer was fatal. That was meant to keep one bad bit in the best log from blocking every chain.

**Fix.** That exception is gone, since a running node never needs its log files. A damaged file that the checkpoint covers is trimmed, with those before it, and the peer gets a snapshot. For a newer one, applied entries go into a checkpoint, and the others are sent from memory. The node also begins a new file and checkpoints past the old, so that its next boot does not need it.

**Not chosen.** Keeping the exception if three other disks are sound. The best log may be the only one with a write.

**Cost.** A peer may copy a snapshot where log would have done.

**Left.** If all survivors have rot in their tables, none can lend a whole copy. They keep their data, and no chain forms.

**Tests.** `the_last_survivor_hands_on_all_its_data_whichever_log_file_has_rotted`, `a_chain_forms_though_the_best_log_rots_after_a_restart_of_all`, `five_nodes_that_have_found_rot_in_their_newest_log_come_back_whole`, in `chainkv/fuzz/tests/hostile/rot.rs`.
