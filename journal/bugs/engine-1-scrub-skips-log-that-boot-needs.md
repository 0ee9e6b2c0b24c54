# A boot gave up all data for rot in log that the scrub never read

**Found by** the outside check of the store's disks, at 38dd6d1f.

**How it showed.** One bit of checkpointed log was flipped on each node in turn. None noticed, and at a restart all five set their data aside.

**Cause.** The scrub read only live batches after the checkpoint. A boot insisted on every byte of the last 16 files.

**Fix.** Both now go by the same files: those from the batch that leads on from the checkpoint. The scrub reads them whole, with headers and void batches. A boot that meets damage searches by halves for a sound run of newest files that reaches the checkpoint, and leaves the rest to `Log::read_older`, which deletes them.

**Not chosen.** Always booting from the fewest files would delete `BOOT_SEGMENTS`, but a peer that is slightly behind would wait for up to 12 GiB of older log to be read. Scrubbing all retained log would rebuild a node for bytes that it does not need.

**Cost.** Each pass reads up to one more file. A boot that meets damage reads the log a few times.

**Left.** Rot in a needed file on all five nodes, within one period of the scrub, still has all five set their data aside at a restart.

**Tests.** `rot_in_the_log_is_found_by_the_scrub_or_costs_a_boot_nothing` and `five_nodes_whose_checkpointed_log_has_rotted_come_back_whole`, in `chainkv/fuzz/tests/hostile/rot.rs`.
