# review-44: memory bugs in two functions were one finding, under a third function's name

Found by a review of the fixes that followed the audit.

## How it showed
Both headers began with `#[inline(never)]`. The finding named the function above them.

## Cause
Names are read from the source by indentation. A header that did not start with a letter was passed over, and nothing noticed that the function above had ended.

## Fix
Leading attributes and comments are skipped, and so are the path in `pub(in ..)` and the name after `extern`. A function that has ended is never taken, so a header that is still not understood gets its name from the debug information.

## Test
`enclosing::a_function_is_never_named_after_the_one_above_it`.

## Cost
A finding that had a wrong name gets a new ID.

**Review.** The test fails on the old code, which names the function above.
