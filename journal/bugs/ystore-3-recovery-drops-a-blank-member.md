# ystore-3: `recover` set aside the only log of a node that was still blank

Found by an outside check, on real processes.

## How it showed
After a recovery, a blank node copied the whole log but joined no chain. The other members were wiped, or rolled back past the recovery.
A plain `recover` promised the furthest log, which was the blank node's. That node set its log aside, and the store served an older value. `recover --keep` refused to name it.

## Cause
`recover` compared the lineages of used disks only. A blank disk yields to any lineage that is being recovered.

## Fix
`recover` compares every disk that holds something, and refuses until `--keep` chooses. `--keep` may name a blank node if no used disk has its history.

## Cost
A blank disk with a copy of an abandoned history makes `recover` ask for `--keep`. `status` already named that wait `split`.

## Test
`a_blank_disk_with_the_only_copy_of_a_later_history_is_shown_and_can_be_kept`, in `chainkv/server/tests/processes/recovery.rs`.
