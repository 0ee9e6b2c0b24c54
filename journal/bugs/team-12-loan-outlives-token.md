# team-12: a revoked user kept the farm's cores

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
A `verify --farm` went on using a worker for at least 20 s after its token was revoked.

## Cause
A loan's requests carry its own key, and it lasted for as long as it was used.

## Fix
A loan keeps the ID of the token that opened it. Each second, a coordinator closes the loans of revoked tokens.
Campaigns and standing hunts belong to a name, and went on too. The same task ends those of a user who has no valid token left.

## Test
`a_loan_ends_when_the_token_that_opened_it_is_revoked` in `reprise/farm/tests/coordinator.rs`, `a_users_hunts_end_with_their_last_token` in `reprise/farm/tests/database/branches.rs`, and the test of tfarm-5.

## Cost, and what is left
One query a second while a loan is open. One more each second for the tokens, and a read of the open campaigns and branches once a user has none left.
Whoever revokes a user's only token before making the next has their hunts cancelled.
