# Why the clean store failed hunts

The plans came from two guided core-hours, and later from 40 more and 61,000 seeds. Most are now in `chainkv/sim/regressions`, each with a note.

## Bugs of the store

| Symptom | Cause | Fix |
|---|---|---|
| **A stale read, and acknowledged writes lost** | Four disks were rolled back past a recovery. The fifth node was blank, had a whole copy, and was named by a START that it had not received, so it was intact. It gave its copy up to the older lineage's majority. | A copy yields to an ancestor only on an operator's order. The nodes report a split, as was documented. |
| No chain forms | A rolled-back node had heard of a rival chain whose disks were gone, and that route kept it from following. | It forgets the route, as a restart would. |
| A storm of fetches | A late chunk of a trimmed log reset what was known to match, so every later duplicate was news. | It changes nothing. |
| Writes fail for a minute after an overload | A tick of slack let the head log a second round of requests as the first timed out. A new head had also forgotten the overload. | No slack, and a first round of at most 32. |

A first round of one request for each gateway was simpler, but a history without hints then became too hard to check, presumably because more requests overlapped.

## Errors of the tester

| Symptom | Cause |
|---|---|
| A panic in a check | A wipe struck the operator's machine, and not a replaced one as was first guessed. |
| First boot never ends | The simulated operator ended no split before first boot was over, and its own orders hid one. |
| Writes fail through a whole chain | It took a chain that was confirmed, but never started, for a whole one, and left. |
| `recover --keep` is refused for ever | It chose against the side that served. |
| Writes stop though a quorum is well | Writes that a recovery might lose were not counted as service. This failed one seed in 3,800. |
| A new chain lacks a write | A frozen proposer named a blank process that had left. That chain can never commit. |
| Repeats flood a narrow link | A throttle ended, and five tries of one read arrived at once. |
| A command is never answered | The node was still booting, with syncs of 2 s. |
| A rebuild starts again, or log is never removed | The lender was corrupt; the node had deleted its data. |
| A slow failover on slow disks | It was a declared bug, but any shortage replaced the cause in the symptom. |
| `recover` never finishes, for the executable | The script keeps asking to keep a node that was wiped. This is from reading: the plan was not run again. |

## Overload

`overloaded-links` had been narrowed to pass. Commands wait in their connections, so its load outlasts the calm, and 100 clients need 50 s for one round of turns.
The deadline now moves for each client's first four successes, and for entries that a node copies. A write is owed only if two syncs fit in its timeout, and a copy may start again once.

| Version | `overloaded-links`, restored | `overloaded-disks`, widened |
|---|---|---|
| Before | 1 failure in 3,453 runs | Not run |
| One turn counts; no slack | 5 in 10,795 | 3 in 5,895 |
| Four turns; copies count; a first round of one for each gateway | 1 in 14,830, not diagnosed | 0 in 7,983 |

The first round of 32 was not measured in this way. Counting a command's timeout from its arrival would end the overload with the load, but would fail long pipelines, and was not tried.

## Declared bugs

None was fixed, and two were added. "The chain changes with no fault" was declared for slow reads, with a probe that any scan reaches. It now has a symptom of its own.
Requiring exact kinds of fault would add nothing, since symptoms name their cause.

These were neither fixed nor declared, since declaring them would hide real bugs of the zoo. [They have since been explained](explaining-the-clean-hunts.md).

| Plan | What is known |
|---|---|
| `tail-with-slow-reads-stays` | Reads of 217 ms are probably never doubted, since only a lookup that lasts a tick is. |
| `dropped-node-keeps-a-slow-link` | The store drops one end of a slow link, and the check then blames the other, so the first one's clients count. |
| `pipeline-pauses` | Not diagnosed. Checkpoints are 1 KiB. |
| `copy-starts-again-twice` | A slow copy changes its lender, with `silence_ms` near the network's tail. |
| `turn-comes-too-late` | Under overload, with six clients and a window of 1, one client gets no turn for 40 s. Not diagnosed; it may come from the loss of the slack. |
