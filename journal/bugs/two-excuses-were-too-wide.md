# Two excuses of the store's checks were wider than its promises

Found by a second reading of the checks. No bug of the store is known to have hidden behind them.

| Excuse | Before | Now | Test |
|---|---|---|---|
| KS-72, long syncs by chance | One spell excused every later change of the run. | Only until a whole chain has stood for 15 s. | `bad_luck_explains_no_change_of_a_whole_chain_that_has_settled` |
| KS-63, a node's own exit | On a disk of limited size, any exit excused a lapse of service. | Only if `room.rs` finds that the node's data needs more room. | `an_exit_excuses_no_lapse_on_a_limited_disk_that_has_room` |

## Cost
One more recovery of a disk's copy at each such exit.

## What is left
- KS-63: files at rest and rebuilds on small disks. [One attempt failed](KS-63-leak-passes-for-a-full-disk.md).
- KS-76, not tried: a write waits behind its client's read, and a member that ignores renewals may be dropped. So excusing only reads would blame a correct store. `ignored_renewals.rs` judges writes alone.
- KS-66, not tried: the check cannot tell which of a node's jobs a pipeline waited for. It concerns only speed.
