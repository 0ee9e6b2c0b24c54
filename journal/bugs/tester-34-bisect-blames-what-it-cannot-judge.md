# tester-34: `--bisect` left some exit statuses at 2

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
An `unsupported` run and a bad argument exited with 2, which `git bisect run` takes for a bad commit.

## Cause
`main` chose the number in five places, and two of them knew of `--bisect`.

## Fix
`Exit::status` is the only place that knows the numbers. A panic of the driver and a failure to write the answer go through it too.

## Test
`driver::verdicts::with_bisect_whatever_cannot_be_judged_is_skipped`.

## Cost
None.

**Review.** A missing build, an unknown option, an unknown finding and `verify` of a seed each gave 125.
