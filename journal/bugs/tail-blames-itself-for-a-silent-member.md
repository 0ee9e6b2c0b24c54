# With a long `silence_ms`, the tail left the chain together with a dead member

Found by a hunt of the clean store, in one of 500 seeds.

## How it showed
`silence_ms` was 2,706. Each time that a member crashed or was suspended, the tail called its own link slow, and a chain of three formed. Nothing was lost.

## Cause
The tail doubts its link to a member that is heard, but answers no renewal for half of the limit for an outage. A dead member counts as heard for all of `silence_ms`, which can be longer. So does one whose next process is heard.

## Fix
The heartbeat must be of the member's own process, and have come since the round began. This decides only who calls a link slow, and no quorum or lease.

## Cost
None.

## Test
`chainkv/sim/regressions/tail-blames-itself-for-a-silent-member.json`.
