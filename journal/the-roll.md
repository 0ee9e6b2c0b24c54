# One rule for a restart of all five: the roll

## The problem
With under three voters, a chain needs all five nodes, because they include the intact replica. That fails once a node has had two machines, since the wrong one may answer.

The store guessed whether it had the right ones, from `stand_ins`, `lacks_machine`, `counted_among_five`, `Joined`, `lacks_recovery` and three side files. Most of that knowledge was in the log, which is just what a wipe or a rollback takes away. Each fix left a narrower case:

- A new machine served on an old copy of the only intact directory.
- A replaced machine served again once the disks that knew of its replacement were lost.
- Copies of five hung nodes formed a second chain.
- The old history served after `recover`, if a node could not keep a note.
- Nodes disagreed about the wait, because each judged by its own table of places.

## The rule
Each machine has a *seat*, which is a small file outside its data directory.

1. Before a process answers a SEAL, it syncs its boot ID and that epoch to the seat. That is its *signature*.
2. Before it answers a CONFIRM, it syncs the signatures of that chain's members to the seat's *roll* for that lineage.
3. When it learns that the last chain it confirmed has committed, it drops all other signatures and rolls.

**With under three voters, a chain needs all five nodes and three used disks. Some roll of their lineage must begin at a commit or at the lineage's first chain. Every signature on their rolls, from the latest commit that any knows, must be in its own node's seat.**

Rolls of other lineages count as follows.

| The other lineage | What its roll does |
|---|---|
| Is an ancestor, and the five's own is known to have committed | Nothing. |
| Is an ancestor, and it is not | It asks for its signatures. |
| Is known only from the recovery that was to begin it | It asks for its signatures. |
| Is any other | It refuses the five. |

The code is `find_quorum` in `quorum.rs`. The proposer, the decision to propose and `wait` all call it.

## Why it is safe
**Assumptions.** A seat never goes back, and at most one process uses it at a time. A seat may be lost, damaged or copied, and is then that of a new machine. No process is cloned.

**Claim.** If the rule accepts five in lineage X, they include every member's machine of every chain of X that has started, from the latest commit that they know on.

1. *There is a first such chain, C.* It is the latest whose commit a seat knows, or else the recovery that began X. That seat's roll names all of C's members, so their machines are here. A signature has a random boot ID, so no other seat has it.
2. *The next chain that started, D, was confirmed by a member's machine of a chain already covered.* If three voters formed D, they include a process of the newest earlier chain; that is the argument of `processes.rs`. If five formed D, they included those machines, by this claim at that time.
3. *That machine's roll has D's members.* D started only after all its quorum had confirmed, and each had synced its roll first. The roll loses them only at a later commit, and there is none that these seats know.
4. *D's epoch is above C's,* so its signatures are not taken for outdated. Voters remember their promises. Five seal again above every epoch on their rolls, so this holds even if all five disks went back.
5. By induction, the newest chain's members are here, and with them the intact replica. Its lock shows that no earlier process of those machines still runs, so no three voters of that chain are left elsewhere.

If no replica is intact and wipes are the only damage, three used disks among five include one of those three or more members. A disk becomes used only by a START, so it holds all that was committed.

**Across recoveries.** A recovery R may have served on machines that are absent. If one of the five confirmed R, its seat has R's roll. It refuses outright if R is known to have gone further, and otherwise asks for R's members, to whom steps 2 to 5 apply. So R's intact replica is here. It has the data of R, and the five are all in X, so it gave that data up by the rules of lineages, or R never served.
An ancestor's rolls are ignored only once X has committed, since until then the ancestor may have gone on instead.

**What it does not cover.**

- No machine among the five confirmed the recovery. Their bytes are those of a plain power cut.
- Seats go back, as with block-level images, and no other seat here knows of a later chain.

If seats go back and no machine was replaced, the five still include the intact replica, as before.
