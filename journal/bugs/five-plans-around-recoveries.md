# Five plans that failed on the clean store, all around recoveries

Guided hunts found them. Each is in `chainkv/sim/regressions` under the name below.

## `split-after-crashes-in-a-recovery`
A node was down through nine recoveries, and a lineage named only eight ancestors. It stayed out as a `split`.
[Lineages now look distant ancestors up](../only-a-prefix-is-overwritten.md#lineages). The test is `a_disk_that_missed_ten_recoveries_rejoins`.

## `intact-node-sets-its-data-aside`
A wiped node had copied the log and confirmed a chain. Heartbeats from ten seconds earlier then came again, and showed an order to recover in the lineage before. A blank disk yielded to any lineage that was being recovered, so it set its copy aside.
That rule is deleted, with the exception that had been added to it. `recover` now [asks for `--keep`](ystore-3-recovery-drops-a-blank-member.md) where it relied on it, and a node refuses an order that names such a disk.
The test is `a_blank_disk_keeps_its_copy_though_it_hears_of_a_recovery_in_an_earlier_lineage`.

## `new-chain-lacks-a-write`
`recover --keep` had two intact replicas give their data up, and was interrupted. The kept disk was then rolled back, which removed its mark. Three used disks were left, so five went on from an older state, with no order and in the same lineage.
The two blank disks still had their marks, but each counted only as one blank disk. One such disk now makes five wait as `blank_disks`, since it may have been the intact replica. It drops the mark once a chain serves, so a power cut during its rebuild needs no operator.
The manual already said that an interrupted `--keep` must be run again, and `liveness` now accepts this wait for the same reason as the `split` that it can leave.
The test is `five_do_not_go_on_by_themselves_once_an_order_has_made_the_intact_replicas_blank`.

## `cannot-be-recovered`
A node obeyed `recover --keep`, and lost power while it wrote the mark that gives its data up. It told the checks only after that write, so they still counted its disk as intact. The store did what it was ordered to. It now tells them first, and no check changed.

## `last-copy-is-destroyed`
The check was wrong. An operator recovered with three nodes while three old processes ran on, and both sides served. The recovery committed an entry that the old side had gone on without.
A disk was then rolled back into the old lineage, and dropped that entry, which there had never committed. Two intact disks of the recovery held it.

A node that was never in the recovery would have the same bytes and get the same messages as after an ordinary failover. To pass, the store would have had to save the uncommitted entries of every head that crashes.
The check now excuses a write only if one lineage logged it, another acknowledged it, and the node is neither in that one nor in a descendant. A second reading agreed with the cause, and added the first of those conditions. The check also became stricter: any `superseded.*` file used to pass, and now a synced file must have that very entry.
