# Auditing the finished build

**Problem.** The tests were written by those who wrote the code, and all passed on 7087121. Three reviewers who had written none of it listed the promises from the
documents alone. Each wrote their own clients, planted bugs and checkers, drove the programs from outside under load and faults, and checked the record.
Each also showed that their checks could fail, by planting lies in the record. After the fixes, the build was frozen as 71bb675, and the same scripts ran again, unchanged.

| Part | Promises | Not checked | Failed on 7087121 | Failed on 71bb675 |
|---|--:|--:|--:|--:|
| The local tester | 75 | 4 | 14 | 3 |
| Executables, the sandbox and the farm | 60 | 4 | 12 | 3 |
| The store | 58 | 5 | 3 | 2 |

The scripts are not in the repository. Most fixes came with a test of their own.

## What was fixed

The worst defects were all in places where one feature meets another.

- **Filters hid bugs.** With `--ignore` or `--properties`, a run ended at the unreported violation and counted as a pass, unless the system's checks were written in one particular way.
  `verify` then called a build `fixed` that served nobody. An `unsupported` system call hid a stale read that was already in the history.
- **The list hid bugs.** Failures that outlived a fix were on no list if the next hunt had another profile. Panics in two closures of a file, or in two methods of one name, were one finding.
- **The search reported false failures.** Short runs have a shortened calm, the time in which the system must recover. A run that was killed from outside, or saved before an edit, was judged by that.
- **The farm lost failures.** A worker that restarted with a new token was a stranger, so its spooled failures were acknowledged and dropped. So were late failures of a cancelled campaign.
  The farm's own judge had not looked at failing short runs at all; it now has a check for them.
- **A backup could lack acknowledged writes** without saying so, if the node's newest log file was missing or damaged.

Two choices had a price. A worker is now named by its secret key alone, so a stolen key works with any worker's token; the farm trusts workers' results anyway. And a cancelled
campaign can gain a failure after it has ended. The other option was to wait for every lease, which makes Ctrl-C take 20 s if a worker is dead.

## What still fails

Apart from the lossy node, the documents now state each of these. The checks were left as they were.

| Check | What happens | Why it stays |
|---|---|---|
| One failure stops writes for at most 4 s. | A node that loses 30% of its packets stopped them for 4.7 s. | [Three fixes were tried](a-lossy-node.md), and none helped. |
| A planned stop with no chain ends after 5 s. | It takes 10.5 s. | The sentence was wrong. The node first answers its clients. |
| An executable replays on another processor. | `rsqrtss` gives other bits under emulation. | Approximate instructions cannot be trapped. |
| Every failing short run is recorded. | Beyond 16 of one symptom on one core, only a sample is. The rest are counted. | A common bug fails millions. |
| A run over a worker's limit is one result. | It ends the campaign, with an error that names the seed. | The limit is in real time, so a paused machine would give a false finding. |
| Different panics are different findings. | Panics in one function are merged if they differ only in quoted text, after 100 characters or on a later line. | Those parts usually hold data. **This can hide a bug** until the first is fixed. |
| `--ignore` counts every ignored symptom. | A run counts under its first one only. | It was not fixed in time. |
| `--seeds` checks exactly those seeds. | With `--guided`, they seed the search instead. | It is how a guided hunt is repeated. |

The tester's and the farm's audits ran once more after the simulator's fix in 057a22a. The same checks failed, and so did two more:

- **`explain` refused one failing short run,** with "`prober` needs a trigger". Some edit to the plan probably drops a fault's trigger and keeps its target. It was not traced, and is not fixed.
- A paused hunt passed seeds that should fail. Its stored profile is empty: the audit's script rewrites that file as it starts each hunt, and this hunt read it meanwhile. That check needs replacing.

A fourth reviewer read the changes to the store's protocol and every changed test, and found no weakened check. The changes to backups, and the last few to the driver, came too late for that.
Two of the tester's audit checks and four of the store's were corrected by their authors after failing through their own mistakes. A second reader found three of the store's as strict as before,
and the fourth looser but true to the documented lease. Nobody has read the tester's two.
