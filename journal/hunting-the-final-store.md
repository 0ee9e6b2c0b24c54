# Hunting the final store

**The problem.** The store had not been hunted since it began to [read each key once](reading-once.md), and no bug had been planted in that code.

## Would a hunt notice a stale value?

One build held five mistakes, of which a byte in the executable chose one. Each was hunted once, on one core. Each plan that failed passed with that byte at zero.

| Mistake | Found as | Core-seconds |
|---|---|--:|
| A value is used though memory lacks some of the changes since (`is_covered`) | A lost write | 2.9 |
| A carried value is preferred to a saved change | Replies differ | 0.3 |
| Values that were given to one entry outlive a checkpoint | A stale read | 13 |
| The gateway overlooks the changes that a checkpoint is writing | Replies differ | 0.4 |
| The lineage and the series are not compared | Not found in 69 | |

The last test may be a second line of defence. A request from another lineage is dropped as a message, and two series of one lineage differ only where a write has been lost already. Reading the code as a sceptic found no fault.

## A node that pauses with the tick

[The guess](trials-of-links.md#on-real-processes) was right. Pauses of 80 ms in every 250 can delay every heartbeat on one link, and either end may then leave. The existing test missed it: it tried one phase for each seed.
The new one tries every phase for three seconds, on a quick network, and failed at once.

| Option | Outcome |
|---|---|
| Time links by the pings' mean alone, once there are enough | Not built. It needs a count for "enough", and the mean cannot pass 625 ms, so a slow network's usual time would depend on who has enough. |
| The shorter of the last two heartbeats | Not built. Both meet the pause. |
| **A heartbeat counts only up to the quicker of the last two pings that were answered** | Built. A link that is always slow reads as before, and the mean still judges the others. |

## Forty-five core-hours

A farm made three million short runs of the store as it was before this work. No history was wrong, but three findings broke `durability`.

**A failed sync gave up an intact replica** (two findings, 69 runs). A node saves writes that another history may lack to a small file, before it overwrites them. If that failed, it renamed its whole directory to `superseded.*`, on the theory that renaming needs no room.
The data was kept and other nodes had it, but the node had become blank, so the cluster had one copy fewer than the faults explain. Renaming gained nothing either, since a second copy needs more room than the file did. The node now exits, as for any disk error, and its next process tries again. On a disk that stays full it keeps exiting until room is made, which no test pins.

**The fault budget allowed a loss that no promise covers** (2 runs, [plan](bugs/refilled-disks-pass-for-emptied.plan.json)). Two members of a chain of three went back by half a second, and the third was wiped, which destroyed every copy of a write. The budget allows that only if three disks are then empty, so that the store must stay silent.
It counted two nodes that had deleted outdated data to make room. But those stop being blank once they have their copy. Otherwise the same disks, with no rollback, would need an operator after a single wipe.
The budget now counts such a disk as old, for as long as the process that emptied it runs. **So it is narrower in that one state,** where it now withholds the wipe, just as it did if those disks had room.

Hunts that varied those three plans for about 200 core-seconds broke `durability` in 39 runs of 5,041 before the two changes, and in none of 5,611 after.

| The others | Runs | Cause |
|---|--:|---|
| The chain changes with no fault | 23 | In the one that was read, the network has a tail of 210 ms, and a sound head missed four heats of pings. That is the price of a failover in 0.2 s. |
| No whole chain forms ([plan](bugs/three-rotten-nodes.plan.json)) | 16 | Three nodes have rot in blocks that the next entries need. Every chain has one of them, and none gives up its data unless a chain serves without it. |
| Writes fail through a whole chain | 2 | Reads take 89 ms, and values are too long to be carried. The log's backlog is still being applied 40 s after the overload. |
| A node never rejoins | 1 | The known case of a damaged node that has promised a chain which never started |
| No node gives a status ([plan](bugs/undiagnosed/no-status-after-a-recovery-gives-up.json)) | 1 | Not traced. Every copy was lost, and the operator's `recover` had given up. |
| 23 findings of slow service or a needless chain | 60 | Not read |

## A false alarm that remains

A hunt of 50,000 short runs after those changes broke `durability` once more. An operator recovered with a replaced machine while three other nodes served, so two lineages served. Each logged a different client's `INCR c0` as entry 17, and `recover --keep` then kept the older lineage.
The write that the check missed is in the kept log, at 17. `Durability::find` takes the first node that has the same command at the hinted index, whatever its lineage, so by reading it took the other client's request. It should look only at nodes of the write's own lineage. That is not fixed.

    {"luck":"13081012380762530481","calm_at":"18.57561s","calm_for":"40s","settings":{"checkpoint_bytes":47109,"log_retain_bytes":64,"segment_bytes":1304,"sync_latency_us":210,"table_bytes":3538},"variant":"operators","fixed_settings":["checkpoint_bytes","log_retain_bytes","segment_bytes","table_bytes"],"workload":{"clients":11,"skip_clients":[0,1,2,5,6,9,10],"mix":{"audit":40,"get":224,"increment":160,"mget":48,"mset":40,"set":320,"transfer":160},"skip_operations":["mset","set","transfer","audit","get","mget"],"keys":9,"key_skew":2,"value_bytes_min":0,"value_bytes_max":19,"rate":12,"bursts":[{"at":"18.489001s","lasts":"25ms","rate":480}],"only_during":[{"from":"18.489001s","until":"18.499001s"}]},"faults":[{"at":"4.014725s","lasts":"14.560885s","target":{"role":"middle"},"do":{"spare":{"hangs_for":"6.073s","stale_peers":{"nodes":[3,4]},"stale_clients":true,"stale_on_waking":true}},"salt":5028},{"at":"7.999725s","lasts":"5s","target":{"role":"tail"},"do":{"operator":"recover"},"salt":5998},{"at":"10.087725s","lasts":"8.487885s","target":{"any_of":[{"nodes":[3,4]},"replaced"]},"do":{"partition":{}}},{"at":"14.92s","lasts":"3.65561s","target":{"role":"tail"},"do":{"partition":{"from":{"nodes":[1]},"one_way":true}},"salt":5828}]}

## What shorter hunts found

Each of these is slow service, just beyond its limit.

| Plan | Cause | Done |
|---|---|---|
| A narrow head, under a load near the chain's capacity | Probes took 1.9 s, the verdict 2 s, and the backlog 4 s more. | Open, as `backlog-outlasts-a-narrow-node`. Of 48 lucks, 10 fail. |
| A narrow node outside the chain | Writes were slowed for its copy until the same verdict, for 5.07 s. | Open. [Its plan](hunting-the-final-store.narrow-copier.plan.json) fails under 1 luck of 49. |
| Messages to one node are up to 3.9 s late, on a thin network | That node proposes, and begins again when a member is ahead, so its patience begins again too. Two lucks of 32 fail. | Open. Giving up once it has found itself slow saved too little, and was dropped. |
| Entries of 64 KiB, log files of 20 KB, and syncs of 118 ms | Each entry needs a file and three syncs, as in `lost-entries-on-slow-disks`. | Open. A batch of at least 1 MiB breaks the promise that `segment_bytes` bounds a file, and was dropped. The default is 16 MiB. |

[Doubling a narrow node's score](hunting-the-final-store.narrow.patch) while writes wait cut the first from 10 failures to 1, and the second to none. It was taken out again, since `thin-network-seems-stalled` then dropped a sound node.
When a whole network becomes wide again, one link's last probe may still say that it is narrow, and the next comes two seconds later. So the verdict must not be quicker than that retry. Doubling only while the node's own backlog lasts has not been tried.

Of three default hunts on 32 cores, one passed. One failed on slow disks with log files of 20 KB, as above, and one on a narrow head beside a power loss.

## A story that ended by luck

The first of those edits made `nemesis` fail, with "a later step changed the reply that it had seen". The store was right. A kill that falls in a job's wait makes the run start again with that job held back, which moved a sync, and so a reply that came 2 ms before the kill, by 192 µs.
The teller compared the time and order of all replies, though the story had read none of them. It now demands only that each byte which the story has read is still there. The test is unchanged.
