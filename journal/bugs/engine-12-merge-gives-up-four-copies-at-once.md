# A merge made every node with cold rot give up its data at once

**Found by** the outside check of the store's disks, at 38dd6d1f.

**How it showed.** One bit rotted on each of four nodes. Writes to other keys led to a merge, all four set their data aside, and the cluster waited with `blank_disks`.

**Cause.** Members make the same merges together, and damage in a merge ended the process, with none of the turns of `protocol/mend.rs`.

**Fix.** The merge is dropped whole, the damage is noted, and the node waits its turn. Meanwhile it merges nothing, and its checkpoints do not wait for merges, so the chain goes on. Since its disk fills, it takes its turn after a minute even if one node is absent.

**Not chosen.** Leaving the table out of the merge could revive deleted values. Letting checkpoints wait would stop writes for as long as the rebuilds before its own take.

**Cost.** Until its turn, such a node frees no space and its reads consult ever more tables. With rot on all five that lasts until a backup is restored.

**Later.** This fix caused disks-2 and disks-3, and left disks-4, whose entry has the rule that replaced it.

**Tests.** `five_nodes_whose_merges_meet_rot_keep_their_data_and_take_writes`, in `chainkv/fuzz/tests/hostile/rot.rs`.
