# KT-3: a moved window of calls cleared a new one beside it

Found by the outside check of the tester, as the price of its own fix.

## How it showed

The base fails after 3 calls, and the change after 4 or 9. The failure at 9 was `inherited`.

## Cause

Counts were drawn afresh, and any three failures of the base alone cleared the change.

## Fix

Every nearby count is run on both builds, and windows are counted. One more window is `undecided`. A new window that touches an old one still looks like that one made longer.

## Test

`driver/tests/triage/near_the_plan.rs`: `windows_of_calls_may_move_and_grow_but_one_more_is_no_pass`.
