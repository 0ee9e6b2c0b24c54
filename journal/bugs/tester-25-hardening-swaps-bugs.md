# tester-25: hardening drifted to another bug

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

`shrink --harden` reported one symptom, but its plan showed another, and passed on a build that had the first bug.

## Cause

It compared only the property, and preferred what failed most often.

## Fix

A variation counts only if `Difference::between` finds it to be the same bug.

## Test

`driver/tests/triage/same_bug.rs`: `hardening_does_not_move_to_a_bug_that_fails_more_often`.

## Cost

A hardened plan may fail under fewer lucks.

**Review.** Beside a commoner bug with the same symptom and other wording, the hardened plan showed its own bug.
