# Two copies of a database, and one store

## The problem

A backup that is restored beside its farm has the same store. A week later it collects builds that, in the other copy, findings have come to need.
The first guard was a count of campaigns in the store: a database with fewer deleted nothing. Two tests showed that it lost a finding's build all the same.
The restored copy only had to catch up, which canaries alone bring about. And the old database, if left running, deleted the chunks of the copy that had replaced it.

## Options

| Option | Outcome |
|---|---|
| Recognise a copy by PostgreSQL's system identifier, or the file's inode | Not built. A physical backup or a snapshot of the disk keeps both. |
| One database owns the store, by a token that it keeps changing | Not built. It needs a conditional write, and the owner still deletes what the other needs. |
| Mark the chunks of each finding in the store | Not built. A running campaign has no finding yet. |
| Each database lists what it needs in the store, and lists expire | Not built. A farm that is switched off for longer loses everything. |
| **Each database leaves stamps, and remembers its own** | Chosen. |

A stamp that a database does not know was left by a copy, after the two parted. A chunk's name has a random part, so the copy knows of none that was written after that stamp, and those can go. Older ones lose only their rows.
Both sides follow the same rule, nothing is latched, and the operator does nothing.

**The cost** is that each restore leaves the chunks of its day in the store for good, and that two copies which both keep running delete next to nothing.
At first a copy was noticed only by a stamp that was left after the backup. We thought that a farm which stops sooner has nothing that the backup lacks. But the copy can stop needing a build that the original still needs: see [tops-3](bugs/tops-3-copy-deletes-a-stopped-farms-builds.md).

## The corpus

A corpus is saved every 20 s, and its old chunks go two minutes later, so every backup named chunks that were gone. Keeping them for a week could take tens of gigabytes for one busy corpus.
The store now has a list of each corpus's latest chunks, which a database reads when its own are missing. So a restored farm gets a later corpus than its backup had.

## The audit

It asked only whether each chunk was there. It now reads them, which is the same work as an upload's read-back, and the code that only looked is gone.
