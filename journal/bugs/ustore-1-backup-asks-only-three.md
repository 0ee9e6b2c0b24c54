# ustore-1: `backup` failed though a node had room

**Found by** the last outside check of the store. 38dd6d1f has it too.

**How it showed.** Only node 0 had room for a checkpoint. `backup` with node 0's file failed, also with a longer `--wait`.

**Cause.** It gave up after three silent nodes, since at most two are out of a chain. But a member with no room is silent too, and the named node is asked last.

**Fix.** It gives up once all five have had their turn.

**Cost.** A backup that no node can serve fails after 33 s, and not 20.

**Test.** `a_backup_asks_every_node_to_lend_before_it_gives_up`.
