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
- An ancestor goes on after its child has served, because three of its processes were overlooked. A five that goes back to the child takes the ancestor for ended.
- Seats go back, as with block-level images, and no other seat here knows of a later chain.

If seats go back and no machine was replaced, the five still include the intact replica, as before.

## The model
`chainkv/core/tests/roll` runs the real `Seat`, `Processes`, `find_quorum` and `next_era`. It draws histories of 14 steps: restarts, power cuts, new machines, chain changes, recoveries, and CONFIRMs that arrive late. A change may stop at any stage, on any subset of its machines.
After each step it offers every set of five machines in every lineage. It has no data: any machine may show a used disk of any lineage, which covers every wipe, rollback and copy.

| Histories | Sets without the newest chain, refused | Accepted, though a machine had seen that lineage | Accepted, and undecidable | Plain power cuts that waited | Time |
|--:|--:|--:|--:|--:|--:|
| 2,000, in CI | 1.8 million | 0 | 15 | 0 of 8,342 | 2 s |

It tells wrong rules apart. This is the first history in which each failed:

| Rule | History |
|---|--:|
| 9fe8da5a's own `is_quorum`, compiled into the model once, with disks from after the first chain | 1 |
| The roll, kept with the data | 1 |
| A CONFIRM counts as a commit | 1 |
| Members go on the roll only at the commit | 3 |
| Signing at CONFIRM, which is safe but makes a plain power cut wait | 5 |
| Rolls of other lineages are ignored | 10 |
| Five take their epoch from their disks alone | 46 |

The histories are drawn, not enumerated, and chain changes in them do not overlap. The hunts cover the messages.

## Options
| Choice | Rejected | Why |
|---|---|---|
| A roll names only a chain's members | The whole quorum | The induction needs only members, and a spare that is still copying then holds nothing up. |
| A seat keeps only what it confirmed | Passing merged rolls on in each CONFIRM | The induction does not need it, and CONFIRM already names the members. |
| Signatures are ordered by epoch, and five seal above their rolls | A counter of its own | A failed attempt could have the higher count, and ask for a replaced machine for nothing. |
| One signature for each process, with its last epoch | One for each epoch; one for each boot | The first grows with each failed proposal. With the second, an image of a long-running machine passes for ever. |
| Each write makes a new file | Two slots written in place | That needs no room, but an old copy that is written over the file would keep its time of birth. |
| A read-only folder puts the seat with the data | Such a node answers no SEAL | That would stop clusters that the manual allows. A seat that is lost with the data signs for nothing, which is safe. |
| Seats go in heartbeats, with under three voters | Learning the refusal from a proposal | Only the proposer would know it, and each try would seal all five. |
| Eras stay | Relying on the rolls' epochs | A rollback of a whole machine takes its seat back too. |

## Wrong guesses
- *That a later CONFIRM has a later epoch.* A wiped disk can confirm a paused proposer's old chain. That lowered the epochs of signatures, which then looked outdated. A roll now keeps the higher. A second reader found this, and the model gained late CONFIRMs afterwards.
- *That a seat could skip its rolls from before the present lineage.* A late CONFIRM reorders them. It only saved a wait within a moment of a recovery, so it was deleted.
- *That the directory's lock guards the seat.* A hung process's directory can be renamed and made again. The seat now has a lock of its own.
- *That `chainkv move out` could leave the seat in both places if it was interrupted.* A copy could then take it while the original's machine still signed. The file now gets the name that `move in` looks for only once the original is erased.
- *That all nodes would agree once they had the same seats.* They also differed in which processes they knew to be replaced, so those go in the heartbeat too.
- *That the simulated Linux had times of birth.* It gave the time of the last write, so the real program took its own seat for a copy. It now reports none. A file system that does the same would make each restart of all five need `recover`.

## The upgrade
A machine's first seat is made from what format 4 knew (`old-formats/src/seat.rs`). Its place becomes its signature, its log's roster becomes a roll from the last chain that it joined, and `served` becomes a roll of that lineage.
Format 4 let five directories move together. At first a moved directory therefore took other names for all places, so that five such agreed with each other. But copies of five hung nodes then served beside their originals, so a moved directory now signs for nothing, and five need `recover`.
Earlier formats knew nothing of machines, so their first rolls ask for none.

## What it costs
- A chain change writes each seat three times: at the SEAL beside the promise, before the confirmation, and after the commit. Only the second adds to an outage, by two syncs.
- A directory that is moved by hand needs `recover` if under three voters run. `chainkv move` avoids that.
- A container that loses its configuration's folder at each start needs `recover` after each restart of all five.
- A power cut between a commit and the seats' note of it still asks for the machines of the chain before.
- One case needs an operator less often. A machine that the last chain had already left out may now be replaced during a power cut.
- The code is no shorter. `roster.rs`, the places and the three notes went, and `seat.rs`, its file and the upgrade came. `protocol/` fell from 7,668 lines to 7,655 with [the rule for overwriting](only-a-prefix-is-overwritten.md), but only because the 110 lines of `quorum.rs` moved out of it.
