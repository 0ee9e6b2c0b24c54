# protocol-13: `liveness` demanded commands that the plan's own delays could not serve

Found by the audit of 3b9bb35, in its review of the protocol.

## How it showed
With disk reads of 20 ms and a timeout of 500 ms, the clean store failed with "keys cannot be read back". With jobs of seconds and a timeout of 60 s, it was
judged while it steadily applied a burst, before the timeout of the writes that the verdict cited.

## Cause
Keys were read back four at a time, whatever a read cost. Applying entries stopped counting as progress once the chain was whole, and the deadline ignored the store's timeout.

## Fix
`checks/pace.rs` estimates a command's time from the plan's typical delays. Keys are read back singly if four do not fit, and a command that cannot fit at all must still be answered, if only by an error.
The deadline is at least one timeout after the last progress. Applying and checkpointing a burst is progress, but not entries that the store logged after it had
applied one too late (`workload/backlog.rs`). Counting every entry would have excused review-31.

## Test
`read-needs-more-than-its-timeout` and `burst-outlasts-the-calm` in `chainkv/sim/regressions/`, which are the plans that showed the bug. The second passes under every luck tried only with review-31's fix too.

## Cost
The estimate is generous: ten reads for a key, and one for each 2 KiB of the longest value that the plan allows. Between the true cost and that, a read that fails is not noticed. No reference seed is that slow.

**Review.** Read only. A read of a canary was excused as if it held the plan's longest value, though it always holds nine bytes. It is now judged by its own length.
