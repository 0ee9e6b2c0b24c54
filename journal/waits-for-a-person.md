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
