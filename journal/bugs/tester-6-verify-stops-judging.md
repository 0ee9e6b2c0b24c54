# tester-6: after three shrinks, `verify` set every further failure aside

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

Half a fix was `inconclusive`. Beside a commoner bug with the same symptom, wording and probes it was `fixed`, although 2,017 of `verify`'s
own runs failed.

## Cause

Failures beyond the limit on shrinks were listed as other bugs without being judged. The first three were dismissed because they ran alike
on both builds, which is just as true of the part of a bug that a fix has missed.

## Fix

A failure that cannot be judged makes the verdict `inconclusive`. Running alike on both builds excuses nothing. Six failures of each source
are shrunk, in place of three.

## Test

`driver/tests/triage/same_bug.rs`: `failures_that_nothing_tells_from_the_bug_are_never_set_aside`.

## Cost

A real fix is `inconclusive` while a common second bug has the same symptom and wording, and only a shrunk plan's probes would tell the two
apart.

**Review.** Half a fix, which left the bug in 3% of seeds, was `inconclusive`.
