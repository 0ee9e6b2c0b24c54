# A proposer that waited, and heartbeats that came too late

Three plans failed on the clean store. They came down to two bugs, and testing the second fix found a third.

## A member that is ahead

A sealed node goes on catching up after it has reported its log. If the old head is not in the quorum, a member can copy
the head's uncommitted entries, and pass the log that the proposer picked. The member rightly refused to confirm, but
told nobody. The proposer gave up after 2 s, and the members that had confirmed then waited for `stall_ms`.

The bug had shown once in 50 core-hours, so it was thought to be very rare. But of 4,000 runs that each cut one node off for
about `silence_ms`, 23 stopped writes for too long, some with the default timeouts. With the fix none of the same 4,000 did.

| Option | Why, or why not |
|---|---|
| The member cuts its log back. | It may be the last intact replica, so it drops only what another log contradicts. |
| A node copies nothing between its report and its confirmation. | A proposer that dies would stop the copy, and that needs a new timeout. A chunk may also be on its way. |
| **The member sends a heartbeat, and the proposer starts again.** | It needs no new message. A new proposal is always safe, and it adopts the member's log. In the first plan the chain started 3 ms after the refusal, instead of 5.4 s. |

## Late heartbeats

Only heartbeats of one process were ordered. One from an earlier process was always believed, so its peers found that the member
had left. In `chain-changes-after-three-crashes`, copies of such heartbeats caused each of the six chain changes after the first.

| Option | Why, or why not |
|---|---|
| Number the processes, by disk or by clock. | Either can go back. |
| Remember the boot IDs that were replaced. | If the earlier process is heard second, the present one is taken for replaced. |
| Ignore another process until the known one is silent. | Every restart would cost `silence_ms`. |
| **A heartbeat with a lower promise is older, until the known process is silent.** | It needs no new state. A member has made a promise that its predecessors had not. |

A late heartbeat with an equal promise is still believed. It can cost a chain change, which raises the promise above it.
The price falls on a member that returns at once with an empty disk, since its peers ignore it until it hears of the chain.
Over 100 lucks, the longest wait of a client then went from a median of 565 ms to 583 ms, and from at most 818 ms to 1,020 ms.
After a plain crash it is unchanged.

The first fix compared promises only between different processes. `reprise verify` then showed the same symptom without any restart:
the clock in a heartbeat wraps after 65 s, so one that was 33 s late seemed new, and shut out the fresh ones. Comparing promises
first, whatever the process, fixed that too.

`efficiency` excuses a chain change for as long as any one fault can delay a message, but does not add up two faults' delays.
Both plans rely on that: they hold heartbeats, and also repeat them.
