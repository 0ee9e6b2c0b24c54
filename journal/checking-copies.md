# Checking rebuilds, backups and the scrub from outside

**Problem.** The rebuild by copying tables, the backup of a running cluster, the scrub and the wait for room had only their authors' tests.

## How a backup is judged

| Option | Verdict |
|---|---|
| Count the writes of one client that the backup holds | The older `backup` part does. It cannot see a copy that mixes two instants. |
| A judge of its own for backups | Not built: it would repeat the one for clients. |
| **Restore it, and add all its keys to the clients' record as one read, which lasted as long as the command** | Built, in `tests/audit/store/storecheck/copies.py`. The same read, moved to the end of the record, must get a complaint. |

Five real nodes took 3,000 to 4,000 operations a second on Zipf keys, with tables of 256 KiB. Backups ran throughout, each `--since` the last, and some were killed.

| Part | Operations judged | Backups made / restored | Result |
|---|--:|--:|---|
| `backups`: kills, pauses, wipes, and lenders that fail | 197,240 | 15 / 5 | Held |
| `rot`, first run | | | **A rebuild never ended** |
| `rot`, after the fix | 180,878 | 20 / 3 | Held |
| `full_disks` | 175,950 | 18 / 3 | Held. Members still exit when the log finds no room. |
| `stormy_backups` | 183,077 | 23 / 5 | Held |

Scripts that were not kept tried these too, and all held:

- Directories and backups of aa1cdfea and 3cfce414 open whole. One of 3cfce414 that holds half a snapshot does too, and the other way round.
- Nodes of those versions, replaced one at a time against the manual's advice, lose nothing. Service stops from the third node until the fifth.
- Damage to checkpointed log, of four kinds, costs only that log.
- A backup to a full disk, to another file system or into a node's directory fails with a clear error. A read-only one restores.

## What was found

**A rebuild went back for ever to a lender that had failed.** Any node's answer renewed the patience with the old lender. So the next lender's first answer sent the copy back, before its catalog
had come. A damaged lender, which waits for all five to be in the chain, then kept the chain at four. So did a dead one. Now only the lender's own answer counts.
The default hunt finds the damaged case: 2 of 6,608 short runs. It cannot find the dead one, since every node returns in the calm. The older test passed for the same reason.
Our first story passed without the fix too: a node that is under `join_lag_entries` behind is put in the next chain, and copies from its head.

**A backup failed on a sound cluster if its node was the tail.** It spoke for that node, and the host let no node connect to itself. No test named a running tail, and
hunts took a failed backup for bad luck. They now demand an answer within 2 s if nothing else has been wrong for 4 s. The zoo's plan fails under every luck, but
**the default hunt missed it in 400 core-seconds** (11,368 short runs). Probably few of its backups are for the tail and have so long a time without any other fault; we did not count them.

**Merges held a rebuild up,** in a hunt of `long-rebuilds.toml`. A snapshot is compared and installed only while no job runs, and one merge followed another for 40 s. None now begins while a snapshot waits.

**Hunts blamed the store for a documented wait.** Late messages of a restore's first try led blank disks into a lineage that no used disk held. The status names that `split`, but only once an order has lapsed,
and the simulated operator repeated its order at once. It now looks at the status after `UNKNOWN`.

**Two overlapping backups for one node take each other's connections.** One failed in one run, and both in another, with exit status 2. A node now gives a backup whichever of its five numbers is free, and replaces a connection only if none is.

**A split that the checks do not excuse,** once in 14,500 short runs of the default hunt. A recovery's head is rolled back just before the absent nodes give their data up, and all five then report `split`.
[The store was wrong](bugs/sealed-node-never-follows.md).

## The stories that moved

Of the stories that [moved onto the simulator](live-stories.md), these had become weaker.

| Story | How | Now |
|---|---|---|
| A node misses every other heartbeat | Its losses came and went every 250 ms, but heartbeats come every 500 ms. So it lost all of a peer's, or none. | Restored |
| Every disk is slow to read | The case of 40 s followed one that is expected to fail, so it never ran. | A test of its own, which passes |
| All nodes are short of CPU | Five of its ten seeds are an expected failure, which stops at the first. | A known issue |
| Two in which a node is slow to apply | That node's own syncs are no longer slowed. If they are, both fail. Its checkpoints then pay for each sync, which the old ones did not, so it is probably too slow to be helped. | Left |
| The random schedules | Jobs are no longer delayed at random, and every sync takes the same extra time. | Left |
