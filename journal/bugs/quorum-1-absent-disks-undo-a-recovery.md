# Absent machines and one empty disk undid a recovery

Found by the outside check of quorums.

## How it showed
`recover` went on from one node and two spares, and confirmed a transfer. The four absent machines returned in place of the spares, and the survivor lost its disk. The old history served, and the money was spent again.

## Cause
No data directory that was present knew of the recovery. They looked just as after a power cut and one lost disk, which must need no operator.

## Fix
A voter writes the lineages that its own descends from to a file beside its configuration. It completes no quorum of five in one of those, and `status` says `replaced_process`.

If that machine is lost whole, [its replacement completes no five](remedies-2-empty-replacement-completes-five.md). If the folder cannot be written, the node warns and goes on: `known_issue_a_recovery_outlasts_the_disk_of_a_machine_that_could_not_note_it`.

## Cost
Two syncs on the event loop, once in each recovery. Putting all five directories back to before a recovery needs `recover`.

## Test
`absent_machines_and_an_emptied_survivor_do_not_undo_a_recovery`, in `chainkv/server/tests/processes/machines.rs`. The simulator has no disk but the data's.
