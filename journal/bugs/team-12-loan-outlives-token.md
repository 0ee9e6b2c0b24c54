# team-12: a revoked user kept the farm's cores

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
A `verify --farm` went on using a worker for at least 20 s after its token was revoked.

## Cause
A loan's requests carry its own key, and it lasted for as long as it was used.

## Fix
A loan keeps the ID of the token that opened it. Each second, a coordinator closes the loans of revoked tokens.

## Test
`a_loan_ends_when_the_token_that_opened_it_is_revoked` in `reprise/farm/tests/coordinator.rs`.

## Cost, and what is left
One query a second while a loan is open. A revoked user's campaigns and standing hunts are not ended.
