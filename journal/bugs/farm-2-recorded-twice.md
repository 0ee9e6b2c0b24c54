# FARM-2: A seed was recorded twice

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A late failure came while its seed's pass was being spot-checked. The seed had two rows, and its campaign could not be copied.

## Cause

Four places added failures, and the one for spot checks did not ask whether the seed had a row.

## Fix

`transaction/failures.rs` records every failure, and `failures` has a unique index on campaign and seed. That is layout 8. The upgrade is
one transaction: it merges doubled rows, corrects their counts, and has their campaigns grouped again. It also renames a field of the farm's
state, so that a coordinator of the earlier version which is still running can change nothing.

## Test

`it_is_one_result_with_a_spot_check_that_differs` in `reprise/farm/tests/database`. `upgrade` there opens SQLite and PostgreSQL databases
that 3b9bb35 wrote.

## Cost

One more index, and one more query in each transaction that has failures. The database cannot be downgraded.

**Review.** 1,500 seeds under dropped, delayed and repeated calls, with workers frozen and killed in one state directory, cut copies of spools and a killed coordinator, gave the failures of a local hunt. None was recorded twice.
