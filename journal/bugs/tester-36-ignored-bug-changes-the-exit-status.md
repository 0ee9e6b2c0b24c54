# tester-36: an ignored bug turned "unsupported" into "found"

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
With its only bug ignored and some runs `unsupported`, a hunt exited with 1, not 2.

## Cause
The choice between 1 and 2 looked at ignored findings too.

## Fix
`Report::verdict` leaves them out before it asks whether any failure is a bug.

## Test
`driver::verdicts::an_ignored_bug_does_not_make_unsupported_runs_a_finding`.

## Cost
None.

**Review.** The status was 2 with `--guided`, `--first`, `--junit`, other seeds, and `--properties` in place of `--ignore`. It was 1 with
only the unsupported runs ignored, and 0 with both.
