# operator-10: `recover` said "nothing was done", and the recovery was forced

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

The node was paused for 2 s as the order was sent. The command exited with 2, and the node obeyed afterwards.

## Cause

Any failure of the call, a timeout included, was reported as a refusal.

## Fix

Only an error reply is a refusal. After anything else the command says that the order may have arrived, and waits for the chain. If none serves in time, it says that the outcome is unknown.

## Test

`recovery::an_order_that_is_answered_late_is_not_called_refused`, which also demands exit status 0. The audit's script holds.

## Cost

If that node has died, the command waits for `--wait` before it gives up.

**Review.** A review read each way in which the command can end, and reran the audit's script. It found nothing.
