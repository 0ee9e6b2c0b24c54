# FARM-8: A campaign finished with failures that were in no finding

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A late failure came while the final findings were being made. It was never listed, and `farm audit` was content.

## Cause

The campaign was finished without checking that it still had the failures that had been grouped.

## Fix

It is finished only if its counts of failures, changed rows, shrunk plans and rechecks are those of the snapshot. The audit compares
findings with failures, and the upgrade reopens campaigns in which they differ.

## Test

`a_failure_that_comes_while_the_final_findings_are_being_made_is_in_a_finding` and `the_audit_sees_a_database_that_was_tampered_with` in
`reprise/farm/tests/database`.

## Cost

None.

**Review.** Its script holds again after the review's changes. A late recheck now reopens a campaign in the same way.
