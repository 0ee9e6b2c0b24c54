# Many writes of unknown outcome made a history "too hard"

Found by the held-out trials, and again by gates on a base with three planted bugs.

## How it showed
A hunt of that base ended 18 of its 618 failing runs as `unsupported`. So did 2 lucks of the plan of `any-answer-frees-the-lane`.

## Cause
An outage leaves dozens or hundreds of writes with no known outcome. Once the hinted order fails, the search tries their subsets.
Enough such increments add up to nearly any amount, so replies alone may not show that a refused one took effect.
Also, a lineage that was too hard ended the check before later lineages were looked at.

## Fix
Three steps follow a search that has given up:

1. `projection.rs` checks each key alone, or each few keys whose values depend on each other. It can only refute.
2. `unseen.rs` looks for an order without the unknown writes that nobody saw. It can only pass. Both runs of `any-answer-frees-the-lane` have such an order: no client saw the bug.
3. chainkv's `refusals.rs` finds a command in committed, executed entries more often than it was sent without being refused.

An undecided lineage is now reported only after all have been checked.

## What failed
Projections alone decided 4 of the 20 runs. Trying unknown writes last decided one more.

## Test
`reprise/sim/tests/checker/hard.rs`, and `it_does_so_among_more_increments_of_unknown_outcome_than_a_search_can_order` in chainkv's firing tests.
Steps 1 and 2 are each compared with brute force on 240,000 small histories. The order of lineages has no test.

## Cost
Only a history on which the search gave up pays: at most as many search steps again.
A history can still be too hard, as when hints are missing, or a refused command equals others of unknown outcome.
Of 1,025 failing runs of a fresh hunt of that base, two stay so. Each has a refused `INCR`.
