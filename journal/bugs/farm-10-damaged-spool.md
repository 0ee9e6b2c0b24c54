# FARM-10, upgrade-5: A damaged spool was believed, or deleted

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

One flipped bit made a failing seed a pass. A spool that could not be parsed or opened was deleted without a word.

## Cause

Spools had no checksum, and every error in reading one counted as an empty file.

## Fix

A spool file has a version and a checksum. It is removed only once its failures are on record. Any other is kept, named in the log and tried
again. Files of 3b9bb35 are still delivered, although they cannot be verified.

## Test

`a_spool_that_is_damaged_or_of_another_version_or_farm_is_kept_and_not_believed` and
`a_database_and_a_spool_of_the_previous_version_are_taken_over` in `reprise/cli/tests/farm`. `a_change_of_any_bit_is_noticed` in
`worker/spool.rs`.

## Cost

The spool's format is version 2. Files that can never be delivered stay until an operator deletes them.

**Review.** 1,500 seeds under dropped, delayed and repeated calls, with workers frozen and killed in one state directory, cut copies of spools and a killed coordinator, gave the failures of a local hunt.
