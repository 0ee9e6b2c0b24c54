# A disk from before a power cut does not rejoin if it is over half full

Found by the outside check of the fixes of quorums. **Still open.**

## How it showed
One disk, with 80 MB on 150 MiB, was put back to an image from before a power cut. It went blank and stayed in `full_disk`, beside its data as `superseded.*`. Four served, and nothing was lost.

## Cause
It is a cost of the rule that a disk which five went on without keeps what it replaces. The node cannot tell a rollback from being the only intact replica, since a snapshot does not show what it replaces.

## Why it stays
Deleting the data when no duplicate fits would destroy the only copy of a write in the second case, which is worse. A fix needs a peer's proof that this log is a prefix of the chain's history, and so a change of protocol. That was not tried.
Until then, an operator moves the `superseded.*` files away.

## Test
`known_issue_a_disk_from_before_a_power_cut_makes_room_and_rejoins`, in `chainkv/sim/tests/schedules/full_disks.rs`.
