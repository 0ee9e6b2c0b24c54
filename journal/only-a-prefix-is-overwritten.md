# Only a prefix is overwritten

## The problem
A node that copies a peer's log or snapshot destroys whatever of its own that replaces. That is harmless if the peer's history holds it, or if it never committed. A log's rank proves neither.

The store accepted by default, and kept its data only if it saw a sign of trouble: a promise that skipped an era, a START heard from an era that it had not promised, or a count of open entries hidden in a lineage's ID.
Each sign could be missed. A node could be sealed first, restart twice, trim the batch with the sign, or hear only a wiped peer. A later attempt added a fourth sign and seven more rules, and its own notes listed three cases that still destroyed a write.
The signs also fired for nothing, so a disk that was only rolled back made a copy of all its data, and stayed out if that did not fit.

## The rule
A *series* is a chain that voters did not form, together with all the chains that its own voters have formed from it. Each START says whether three voters of the picked log's series formed it, and a head logs nothing after its START until that has committed.
A log's `History` has one mark for each series: the position of its last entry that is not a START.

**A write is settled by another log if that log's mark for the write's series is no lower than the write. Only settled writes are overwritten. Any other is saved first.**

`History::settles` is that one comparison. `Store::release_log` applies it to each write that would go, and `Log::truncate`, `Log::restart_after` and the deletion of outdated data assert that it has.

## Why it is safe
**Assumptions.** No process is cloned, and the rule of three voters holds, with its rule for replaced processes. Nothing is assumed of any disk, seat, promise or heartbeat.

Let the write *w* be of series *S*, and let the other log's mark for *S* be *m*, with *w* ≤ *m*.

1. An epoch has a random boot ID in it, so it names one START. Both logs have the first START of *S*, and so everything before it.
2. If *m* is of the same epoch as *w*, one head wrote both, and the other log holds *w*.
3. Otherwise *m* is of a later epoch *k*, which voters formed. An entry follows its START, so that START committed.
4. The voters of *k* picked a log with all that earlier chains of *S* had committed, and ended those chains. Every later chain of *S* holds the START of *k*, since that committed.
5. So if the other log lacks *w*, no chain of *S* has committed it or ever will.

**An idle chain** has no entry after its START, so the log's end also counts as a mark if it is *confirmed*: it has served, it is a snapshot's, or a quorum that no order made has picked it.
The last two may rest on five disks with no intact one among them. So a confirmed end counts only if it ranks no lower than the node's own log, and is not from before the lineage's recovery.
Then a member of the chain that committed *w* is still safe. Its log has that chain's START, so the confirmed end is of a later chain of *S*, whose voters picked a log with *w*.

**What it does not protect.** In both cases the node is no member of the chain that committed the write, whose members keep it.

- Another series commits *w* after *S* has gone on without it, as a recovery from a third disk may. The node's bytes and messages are then those of an ordinary failover.
- Five disks with no intact one confirm a START that never committed, and the node holds *w* without the START that committed it.

## The model
`history/model.rs` runs the real `History` on every tree of logs that five chains can make. Five nodes or a recovery may go on from any log at all, and each chain change may stop at any step.
It checks every write against every log once the tree is whole, so that later commits count against earlier answers. It takes 4 s.
It assumes step 4 of the voters, and does not model the messages. `schedules/overwrites.rs` and the hunts cover those.

It rejects each of these variants of the rule:

| Variant | What the model finds |
|---|---|
| A START of voters is a mark at once. | A committed write is overwritten. |
| Any other START closes the series before it at its last position. | The same |
| A mark of any series counts. | The same |
| A confirmed end counts though it ranks below the node's own log. | A member's write is overwritten. |
| The mark must be above the write. | A prefix is not replaced freely. |

## Options
| Option | Size | Outcome |
|---|---|---|
| More signs of having been left out | 240 more lines | Three cases still destroyed a write. |
| List every START, and find where two lists part | About 20 bytes for each chain change | Not built. A flapping node makes two changes a minute, so a list of 1,024 forgets a node that is away for nine hours, which must then set all its data aside. |
| One mark for each series | About 30 bytes for each power cut or recovery | Chosen. A node cannot miss a restart of all five, so only old images and replaced machines come near the limit of 256. |
| Copy the whole directory | As much as the data | Deleted. Writes that are only in the log go to a text file, and applied ones are kept by renaming, which needs no room. |

## Wrong guesses
- *That the lender's commit index shows a START to have committed.* A recovery may commit a dead end, and a lender learns that index before it has copied the recovery's START. The proof had to be in the log itself, which is why a head now waits.
- *That a START of all five may close the series before it at its last position.* That would spare an idle chain a saved file. But five old disks may pick a dead end, which would then settle a write that an absent member's chain had committed.
- *That any three voters continue the series of the log that they pick.* A second reading found that a wiped node can copy another series' log and bring it into their quorum. Their START would then have settled writes that they knew nothing of. Each voter now reports the series of its vote.
- *That exact agreement between two lists was needed.* Only writes matter, and every write is in an epoch that has served.

## What it costs
- The first write after a chain change waits for the START's commit. Gateways learn of a new head only then, so this matters only if the head stays the same.
- A needless file is still possible without any lost disk. A head crashes with a write under way, the next chain logs nothing at all, all five restart, and the old head is left out of that chain. The same follows if a failover needs the vote of a process that has been in no chain since the last restart of all five. `status` then asks a person to look at one command.
- A node whose *applied* writes are contradicted becomes blank, where it used to keep a duplicate and stay a used disk. Three such nodes need `recover`.
- Old formats prove little. Each of their epochs is a series of its own, and a converted checkpoint knows only its last. A node fills in the rest from its own history, if that has the same START. One that is out of the chain at the upgrade has none, and sets its data aside if it needs a snapshot.

## Lineages
A heartbeat has room for eight ancestors, so a disk that had missed nine recoveries was taken for unrelated. A node that hears such a disk now looks its lineage up in its own history, and names it in place of a distant ancestor.
A longer list in each heartbeat and batch would only have moved the limit.
