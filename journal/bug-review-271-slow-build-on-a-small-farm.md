# review-271: a slow build can still take a farm's last core (open)

## How it showed
On three cores, beside a slow build that had no result yet, a newcomer checked no seed in 40 s. Four cores held. On two cores, a slow user's second campaign stalled a colleague for at least 35 s.

## Cause
A quarter of the cores is kept free, and that rounds to none below four. A new campaign's first seed may take a core that is kept free. Nothing is pre-empted.

## Fix
None has been tried.

## Test
`tests/audit/run review-271`, which is expected to fail. It has the first case.

## Cost
None.
