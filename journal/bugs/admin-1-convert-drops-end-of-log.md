# `convert` silently dropped the end of a damaged log

**Found by** the outside check of the operator's tools, at 38dd6d1f.

**How it showed.** After a planned stop, the last 4 KiB of a log of format 1 were zeroed. `convert` exited with 0, and 44 of 328 acknowledged `INCR`s were gone.

**Cause.** Any bad end passed for one torn write, and nothing read format 1's `planned-stop`, which says where the log ended.

**Fix.** A log that ends before that record is damaged, for `convert` and `inspect`. A killed node has no record, but one write cannot make the file longer than its own frame, so bytes beyond a bad frame are damage too. Both commands report any other bad end.

**A killed node.** If its log is cut at a batch's boundary, or has lost its last file, its own directory cannot show that. So `convert` then needs the directories of all members of the log's last chain, and refuses if one goes further. One intact member is enough, since any later chain shares a member with this one. A planned stop or a backup's manifest already proves the end, so those still convert alone.

**Cost.** A torn write whose length field is itself torn may need `--salvage`.

**Tests.** `a_killed_nodes_log_that_has_lost_whole_batches_is_refused`, `a_log_that_ends_before_its_planned_stop_is_damaged` and `a_killed_nodes_log_that_has_lost_more_than_one_write_is_damaged`, in `chainkv/fuzz/tests/hostile/old_formats.rs`.
