# tester-26: a shortened calm made a correct system panic in its final check

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
A system that checks recovery with `assert!` passed 5,000 seeds, and failed a guided hunt with a plan that had 500 ms of its 4 s of calm.

## Cause
If a crash went away with the whole calm, the short plan was kept as the failure.

## Fix
Such a crash is dropped if it came in the calm, and from the clients or the checks. A node's own crash still counts, with any calm.

## Test
`driver::guided::a_system_whose_checks_assert_that_it_has_recovered_is_given_the_whole_calm`.

## Cost
Each such run still ends the search's process, so that system's short runs are slow.

**Review.** A system that asserts a whole calm passed an isolated guided hunt.
