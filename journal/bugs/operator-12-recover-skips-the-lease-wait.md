# operator-12: `recover` did not wait for the old tail's lease

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

A recovered chain acknowledged `new`. The tail of the last chain, cut off but running, then answered `old`.

## Cause

The proposer skipped the lease wait if the tail of the last chain *in its log* had reported, or if its log named no chain. A forced quorum may never have heard of the last chain.

## Fix

A proposal whose quorum rests on an operator's order waits in full.
Only five nodes with empty logs do not wait: they found a new cluster, and no chain of it came before.
Reads that a round confirms were never exposed, but a tail with `never_frozen` would still have been.

## Test

`a_forced_recovery_waits_for_the_lease_of_a_chain_that_it_never_heard_of` in `chainkv/fuzz/tests/schedules/lease_wait.rs`, with `never_frozen` on.

## Cost

`chainkv recover` over existing data takes up to 1.6 s longer. No format changed.

**Review.** A review checked the argument against the code, and reran the audit's script. The exception for five empty logs stands: a tail that it misses belongs to another cluster.
