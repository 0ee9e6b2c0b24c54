# A copy that a chain change awaited began again at each missed heartbeat

Found by a guided hunt.

## How it showed
On slow links with a short `silence_ms`, a proposer needed a snapshot. It lost the table that it was copying twice in 80 s, and no chain served meanwhile.

## Cause
A node keeps its lender until that has failed it for three seconds, or longer if much is copied. An awaited node had a rule of its own, and turned to the quorum's best log as soon as the lender was not heard.

## Fix
That rule is deleted.

## Test
`chainkv/sim/regressions/proposer-keeps-its-lender.json`.

## Cost
If the lender has really died, a chain change that needs this node waits those three seconds, and a quarter of a second for each gigabyte copied.
