# Two false alarms after recoveries

The clean store gave two verdicts that looked like lost data. Both were the checks' fault, and the store is unchanged.

## Two requests with one ID

About one reference seed in 700 ended `unsupported: history too hard`, among them 5050, 7000281 and 9102123312188666679.
In 5050, `INCRBY c0 425` was acknowledged at 465.9 s, and an increment at 473 s did not include it. The first guess was that a forced recovery had lost it.

It was a restore that was interrupted and run again, which may lose that write, and the checks knew so. But a session's ID is the index of its entry, and each process counts its requests from the start.
So two restores of one backup can give the same ID to different requests: in the shrunk plan, `n0/190/0/3` is a transfer and an `MSET` in one lineage, and a `DEL` and a transfer in its sibling.
The record told them apart where each was first executed. When a third lineage replayed the second from its log, the record took that for an execution of the first too, and put the abandoned write in that lineage's history.
No order could explain that history, and the search gave up before it had proved so.

| Option | Outcome |
|---|---|
| Among the requests with one ID, an execution belongs to the one first executed at that position, or else to the latest. | Chosen. It changes only runs in which an operator has accepted a loss, and no trace. |
| Name the gateway's process in the check events. | Not built. It is exact even for the replay of a retry, but changes the hints of every run, and so what planted bugs of sessions look like. |
| A larger budget for the search. | Not tried. It could only have turned a doubt into a false violation. |

The three seeds now pass with the same trace hashes. The plan is `two-restores-reuse-a-request-id.json`.

## A blank member with nothing to lose

One short run failed `durability`: "n1 is intact, but recovery fails on its synced bytes: the cluster has gone on in another lineage".
No client's write had ever been submitted. A forced recovery had picked the blank n1, which entered the new lineage. Another order then went to the old lineage, and n1 went back to it.

The store lets a blank disk with nothing from a client follow any better claim. The check allowed that during first boot, which it took to end when the workload begins.
It now also allows it to a disk that may be blank, until a gateway first submits a write. Until then no disk can hold one, so no loss is excused.
Allowing it until the first acknowledgement would have excused dropping a write that had committed. The plan is `blank-member-leaves-before-any-write.json`.

## A real bug beside them

Reading the code for the first showed that [a gateway kept its session in another lineage](bugs/session-outlives-its-lineage.md), which could lose a write.
