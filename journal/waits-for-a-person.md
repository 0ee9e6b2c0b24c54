# The store says when it waits, and one command ends every split

**Problem.** review-493: a guided hunt of the clean store failed `liveness` in 9 of 227,103 runs, on a documented wait. review-341 is a split that
no rule can decide. Three places had their own idea of when the store waits: the protocol, `status`, and the simulated operator. The remedy was to empty directories by hand.

**The cause of review-493.** The operator looked for a split only if a fault had been *injected* during or after a recovery. Here bits flipped before it, and were found after it.
The new operator had the same gate at first, and the saved plan still failed. The gate now asks whether any disk has lost data since it last served.

| Option | Verdict |
|---|---|
| Delete the rules for one and two witnesses, and leave those cases to `--keep` | An earlier trial made 12 of 99 schedules wait. Rejected: what recovers by itself must go on doing so. |
| The operator obeys whatever status says | Then a store that waits needlessly passes. The zoo has two such bugs. |
| Each node predicts what its peers will do | Their decisions use state that no heartbeat has, so it would be a second copy again. |
| **Each node reports what it sees; the check lists when that is allowed** | Chosen. The rules act on each heartbeat, so a split that lasts is a wait. |

`checks/waits.rs` still has to state the three documented kinds of split, in a dozen lines. It no longer says which node must follow which, and touches no disk.

**`--keep` adds no path for data.** It is one more reason to follow a lineage, so it sets data aside just as the other rules do.

**Keeping an ancestor.** Three used disks of it, beside two emptied ones, are a quorum, and would go on in the old lineage. Three disks rolled back to the abandoned descendant
would then supersede the intact two, and serve old values. So kept nodes count as restored while the order stands, and the next chain begins a lineage.
At first that mark was only in memory. If the command was killed between its two orders, the old lineage went on after ten seconds, and a schedule then read the abandoned value in place of an acknowledged one.
Now the mark is the file `restored`, and a node obeys only once that is durable. Writing it in the handler would be simpler, but a stuck disk must not silence a node; the command repeats its order anyway.
A member used to drop the mark whenever it passed on a sync. Now that takes a new or a sound chain, or a member that is cut off could never be marked.
Hunts cannot find this kind, so it is not in the zoo: the simulated operator chooses only once faults have stopped, and is never killed. The bug needs both, and then three rollbacks.

**A wait that no document had:** all five run, but one is a replaced process, and under three are voters.

**Tests.** 150 random mixtures of four histories and empty disks: one choice ends each split, the chosen value is served, and every other history is read back from `superseded.*`.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

### Lineages (`lineage.rs`, `protocol/lineages.rs`)

`chainkv recover` waives the quorum rule, so the chain that it starts may lack committed entries, and an absent log may have higher
epochs than its own. No choice of epoch can prevent that, since a second recovery knows nothing of the first. So such a chain begins
a new *lineage*: a random ID, the IDs of its last eight ancestors and how much of each it has kept, the chain's epoch, and the *fork*, which is where the parent's log ended.
If the named processes turn out to be a quorum after all, nothing is waived and the lineage stays. A new disk has an empty lineage, of
which a first boot makes a child.

**Every message names its sender's lineage, and a node drops those of any other,** except that it reads their heartbeats to decide whether to follow
them. So all that is argued above holds within each lineage. Each log batch carries the lineage, which is thus durable no later than any entry of it.

1. The order is refused if it names used disks of two lineages. Blank disks alone can be forced only if all five are sealed,
   and none holds anything from a client, since that may be a part of a copy.
2. CONFIRM says that the chain will begin a lineage, and **each process gives up its vote before it confirms.** All of them are members.
3. The head draws the ID as it creates the START, so an order that is repeated meanwhile begins just one lineage.
4. The other members enter it when they hear of it. Each can tell that it is meant, even after a restart, from its durable state: its log ends at the fork, and it promised that epoch.

Once the START exists, the old lineage commits nothing more. Its chains each had a member that is now sealed. At most two of its
voters remain, and all five nodes cannot be of it while a disk holds the new lineage. If the START is lost with its only disk, nothing was committed in
the new lineage, and the old one may go on.

| A node whose own chain is not serving, and that | follows |
|---|---|
| has a used disk, or is a voter | a descendant of its lineage, once three used disks hold that descendant's first START, and show that it committed; or, if all five are heard and the rest are blank or older, once two do and at most two hold more than it kept, or once one does and it has kept all of this node's log |
| is blank, and no voter | the lineage of three used disks; or else one that an operator is recovering; or else any that has a used disk |

Three disks hold the START wherever a chain serves, and still do if that chain is down, so all five can resume after a total outage. One disk is not enough to give data up for:
it may belong to a dead machine that boots beside a restored backup. But it may also be the last intact replica, with the others rolled back to before its recovery. So they follow it if that costs
them nothing, no disk is restored, and no recovery of their own is ordered. On those terms two disks are enough to give data up for, unless three hold such data: that is what is left if the recovered chain loses a disk before the absent nodes hear of it. Copies of a START that never committed do not count: the old lineage may have gone on, and
the START have spread later from a disk that was thought lost. So each disk must know the chain's route, or hold a later entry, and the head logs none until the START commits. Only if all five are heard, and none holds more than the descendant kept, is one used disk in that lineage enough to follow in place, even if the START is lost. Any other lineage is ignored, and
`status` shows it. Unrelated lineages have no order, so neither side gives way.

A node follows in place if its log is empty or does not pass what the other lineage has kept, and it has no route beyond the fork. It first discards any unfinished snapshot, which must not pass that either. Otherwise it leaves a mark and exits, so
that no vote, route or session survives. The next process renames the data to `superseded.*`, which only an operator deletes. A used disk goes on in the descendant with an empty log, and **becomes blank**.
It knows that it lacks what the descendant has committed. If it still counted, and that chain's disks were wiped or rolled back, it would help an earlier state to a quorum. A blank disk
gives up a copy only in the first two of its three cases, and never for an ancestor while its log ends at the fork or with a START, since it may be a member of a chain that is just starting.

If three processes of the old lineage are still running where the operator could not see them, they may go on serving their own clients. The two chains never mix.

### Keeping one lineage (`protocol/keep.rs`)

`recover --keep` ends every split that those rules leave. It sends each process `CHAINKV KEEP LINEAGE BOOT_ID`, those with the kept disks first. The order stands for ten seconds, or until the node enters a lineage.

- A node of another lineage follows the kept one by the same two paths: in place, or after setting its data aside. It refuses if its own chain serves, or if it hears no used disk of the kept lineage.
- A node of the kept lineage follows no rival.
- Unless its chain serves, a node with a used disk first marks that as restored, durably, and refuses the order until it has. So unless three voters remain, the next chain takes the usual order, and begins a lineage. If an ancestor simply went on, three old disks of the descendant that was given up could supersede it later.

Each recovery, restore and first boot begins a new history, called a *lineage*, and data of another lineage never replaces it:

| A node returns with | What happens |
|---|---|
| Nothing that the recovery lacked | It catches up. If fewer than three disks hold the recovered history, it does so once all five nodes are up. |
| Later data from before the recovery | Once three disks hold the recovered history, it exits with 1. Two are enough if all five nodes are up, and at most two have such data. When restarted, it renames its files to `superseded.*` and copies the data afresh. It is blank until it has rejoined, so if that makes three blank disks, run `recover` again. Those files may hold the only copy of writes that the recovery lost, and nothing deletes them. To read them, copy them without their prefix `superseded.N.` into the same node's directory of a scratch cluster, and recover that. |
| Anything else: data of another recovery or of an earlier cluster of the same name, or a copy for a recovery that did not finish | It stays out, with its data unharmed, and `status` reports a `split`. |

**`chainkv recover --keep NODE` ends any split.** Name a node that is not blank and has the history that you want. Each node that answers, and holds something that this history lacks, exits with 1. When restarted, it keeps
its state and log as `superseded.*`; only an unfinished copy is dropped. The command waits for that, and then recovers from the furthest log of the kept history, unless that is serving already.
It never gives up a history that is serving. If it is interrupted, run it again.
