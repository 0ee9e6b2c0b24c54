# STORE-16: losing the tail stopped writes for up to 3 s

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

Killing or cutting off the tail stopped writes for 2.5 to 3.1 s, where "a second or two" was promised.

## Cause

The wait of 1.6 s for its lease began only after 1.25 s of silence.

## Fix

The wait now counts from the last renewal that was answered. Each process keeps that time across epochs, and gives its age in `Sealed`.
The proposer takes the least age among the processes that the last chain names, and counts on from the report's arrival. With no such report, or in a forced proposal, it waits in full.

A lease needs an answer from every member, and is timed from before those answers. A process that has reported answers no more in that epoch. So the lease began no later than the time that the report gives.
A late report, or a member whose clock stood still, only lengthens the wait. The margins for drift are the same, and no setting shortens the wait.

## Test

`lease_wait::writes_resume_within_two_seconds_of_losing_the_tail`, in `chainkv/fuzz/tests/schedules`. Beside it, `the_wait_counts_from_the_last_renewal_however_many_proposals_fail` has a tail that
renews to the last, with failed proposals and restarts. The simulator's `lease` check judges every new chain by the true clocks.

## Cost

One more field in `Sealed`, in protocol 7.

**Review.** In 1,500 random schedules a `never_frozen` tail went on renewing while cut off, among restarts, pauses, old disks, spares, late reports and failed proposals.
865 acknowledged a write, and none then read the old value. With the time of the last renewal left unrecorded, 1,022 did, and two tests in `lease_wait` failed.
