# operator-1, operator-2, protocol-1: an old disk erased a recovered, restored or refounded cluster

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

A node that was absent from `recover` came back with its data. In the audit's runs the cluster stopped serving, or lost 20 of 20 writes that it had acknowledged since.

## Cause

Forced recovery begins a new history, but nothing named it. Its epoch was one above those present, so the absent log outranked it, and the others copied that.

## Fix

Each forced chain begins a [lineage](../../docs/chainkv/protocol.md#lineages-lineagers-protocollineagesrs), which is in every message and log batch. Three choices differ from the audit's sketch:

- The new lineage is not made durable at CONFIRM. A process gives up its *vote* there, and enters the lineage when it hears that the START exists; its durable promise and log show that it is meant.
  Either way no named process helps the absent ones to go on. But this way an order that fails before its START leaves all disks in one lineage, and can simply be given again.
- A node gives up its data when three used disks hold a descendant's START and show that it committed, which is so wherever that serves. Asking for a serving chain would leave all five waiting for
  an operator after a total outage. One heartbeat that says "serving" could also come from a thawed node.
- A node whose log does not pass the fork loses nothing, and follows without a restart.

Three restored backups and two blank disks made a quorum of all five with no `recover`, and so with no new lineage. A restored disk no longer counts there.

## Test

`chainkv/fuzz/tests/schedules/lineages.rs` has the audit's schedules, and `random.rs` mixes forced recoveries with wipes, old disks and partitions.
`chainkv/server/tests/processes/recovery.rs` uses real processes. The audit's three scripts hold.

The simulator's profile `forced-recovery` forces recovery over data, but only where nothing may be lost, so it cannot show the bug itself. It did find a mistake in the first
version of the fix: a blank member set its copy aside for the old lineage (`zoo/blank-member-returns-to-old-lineage`).
Variations of that plan showed it again where uncommitted entries followed the START. A head now logs none until the first START of a recovery has committed, and they pass under 3,000 lucks.

## Cost

Protocol 7, and a field in disk format 2. Each message grows by 8 bytes, and each batch and heartbeat by the lineage: some 40 bytes, and 9 more for each of up to eight earlier recoveries.
A returning node with later data exits once, and needs room for two copies until an operator deletes `superseded.*`. A blank node must hear a lineage before the others hear it, which can add a heartbeat's time to a rebuild.
A checkpoint that has lost its whole log now counts as damaged, since only the log names its lineage.

**Review.** A review found two more ways to lose writes: [disks of format 1](review-protocol-1-format-1-histories.md) and [copies of a START that never committed](review-protocol-2-uncommitted-start-spreads.md).
It found nothing in 2,200 random schedules each of interrupted first boots, of interrupted recoveries and restores, and of ordinary failures, all of which had to end with five nodes in the chain.
No test in `lineages.rs` sent a late answer to a fetch across a recovery. `a_late_answer_to_a_fetch_does_not_end_the_recovered_chain` does, and fails if such a message's lineage is ignored.
