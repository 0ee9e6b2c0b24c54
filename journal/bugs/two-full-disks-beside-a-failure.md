# A hunt blames one failure for a stop that also needs two full disks

Found by a hunt of `small-disks`, in one of 400 seeds. **Still open.**

## How it showed
One node was down, and the checkpoints of two others waited for room. Writes stopped until the first returned, and `availability` reported that.

## Cause
Only two nodes could take entries, so the wait is the manual's. The check counts a full disk as a failure only if its node exits.
The data was about 130 KB, on disks of 242 KB. We did not trace what took the rest.

## Why it stays
An excuse would hide a leak of space unless `room.rs` judged each such wait. That was not tried.

## Test
`chainkv/sim/known-bugs/undeclared/two-full-disks-beside-a-failure.json`.
