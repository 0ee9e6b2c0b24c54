# KT-32, 33, 68 and 69: harmless edits were blamed, and the promises were weakened

Found by `cargo xtask gate`.

## How it showed

`heartbeat-at-every-tick` and `checkpoint-on-new-chain` were `introduced`, for symptoms that the base has.

## Cause

The gate measured a rate near a plan that it had chosen on the change, and reported that a bug was new. The first edit makes an old bug 1.5 times as likely under one plan: 45 failures against 29.
The two builds fail under the same lucks, so the 16 were all on one side. The second gave 16 against 0, yet a search of the base from that plan found the symptom.

## Fix

[The base gets its own search](../gate.md#giving-the-base-its-own-search). Such a finding is `undecided`, which still holds the change up: a twin gives the same runs.

## Cost

An introduced bug takes at least 256 more runs of the base, and up to 1,024 for each sort of place. A bisection is more often undecided.

## Test

`driver/tests/triage/near_the_plan.rs`: `an_edit_that_lets_a_shorter_outage_reach_an_old_bug_is_never_blamed`.
