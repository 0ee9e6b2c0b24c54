# FARM-4: rechecks spent a farm campaign's budget

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed
With six earlier findings, `hunt --farm --seeds 0..100 --budget 1` checked one seed and passed. A local hunt checked all 100 and found the bug.

## Cause
The farm had its own test of the limits, and charged rechecks to both.

## Fix
Both kinds of hunt call `Goal::is_spent`, with the CPU time less that of rechecks, and the real time since the last recheck ended.

## Test
`rechecks_spend_neither_the_budget_nor_the_time`, in `reprise/farm/tests/database/findings.rs`. It counts seeds, since the fix of tester-11 alone would make the audit's script pass.
It fails if rechecks count against the budget, and also if they count against the time limit alone.

## Cost
A campaign uses its budget and its rechecks' time as well. Its owner's share is still charged for both. Its stored progress has three more fields, which are zero in older rows.

**Review.** Its script holds again after the review's changes. No other attack was run.
