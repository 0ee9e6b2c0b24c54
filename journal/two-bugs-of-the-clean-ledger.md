# Why the clean ledger failed hunts

## The problem

Two of five hunts of the unpatched ledger ended in `node_exit`, after the line `raft has stopped`. The fault could have been the example's, openraft's or the simulator's.
The saved plan restarted the leader, and cut it off from one follower for 1.6 s. On a later build it passed.

## Finding it again

| Attempt | Result |
|---|---|
| The saved plan under 96 lucks | All passed. |
| A guided hunt of 500 core-seconds, with that plan as a precedent | 850 runs, and no exit. It found the second bug below. |
| The same plan on a build without hooks, and with 16 other lengths of the partition | All passed. |
| **Reading every place at which openraft 0.9.26 makes a fatal error, and aiming at the one that fitted the plan** | 4 of 16 lucks failed, with the same symptom. |

The first guesses were wrong: a log that is purged before its snapshot is installed, and a snapshot whose chunks are sent twice.

## openraft stops a deposed leader

A leader has one task for each follower. That task ends when the follower answers with a higher vote, and leaves a notice for the core.
The core may still be acting on the task's previous notice, a timeout. If the follower has fallen behind the log by then, the core purges the log, which takes a sync, and tells the task to send a snapshot.
A closed channel is ignored for entries and heartbeats, but for a snapshot it is fatal: `replication channel closed`, in `core/raft_core.rs`.
So the partition must heal just before the last append times out. The plans that failed healed it 3 ms before. The simulator is right, and no data is harmed. No later 0.9 release is published.

| Option | Verdict |
|---|---|
| `may_exit_with = [1]` | It would excuse every storage error too. |
| Hide the higher vote from the task | The leader would never step down for that follower, which would stay out for good. |
| Start a second `Raft` in the process | The first one's writes may still be under way. |
| **On that one error, the process executes itself again** | Chosen. That is a crash, which the ledger survives anyway. All 7 of 16 lucks that reached the error then passed. |

## redb grows its file without a sync

redb 2.6.4 lengthens its file, and writes the new length into the header, before one sync. A power cut can keep the header and lose the length, since a file system journals the one and overwrites the other in place.
redb then fails an assertion at every start. The example now gives redb a file that syncs each new length.

Both bugs are in the ledger's zoo, as `snapshot-to-closed-stream` and `resize-not-synced`. Neither was reproduced without the simulator, and the maintainers have not been told.
