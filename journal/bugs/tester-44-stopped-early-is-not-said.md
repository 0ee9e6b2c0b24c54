# tester-44: `explain` and JUnit did not say that shrinking stopped early

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Both presented such a plan as shrunk.

## Cause
They dropped `minimal`, and so did `reprise::test`.

## Fix
All three say so. `explain --json` has `shrinking_stopped_early`.

## Test
`driver::explaining::every_output_says_that_shrinking_stopped_early`.

## Cost
None.

**Review.** `explain --full`, its page, `report --full` and `hunt --explain` all say so.
