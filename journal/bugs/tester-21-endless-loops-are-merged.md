# tester-21: different endless loops were one finding

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Loops in `scan_log` and in `wait_for_lease` were both "node handler of boot ran on without returning".

## Cause
Where a signal stops a loop is a matter of chance, so the symptom named only the handler.

## Fix
Once a handler is over its limit, the build finds the innermost call that does not return, and steps through it (`build/sys/loop_search.rs`).
The symptom names the innermost function, inlined or not, that holds all of those instructions.
The search is bounded, so a loop whose every turn takes over a second may be named by a function that it calls.

## Test
`an_endless_loop_is_named_by_the_function_that_holds_it`, in the driver's `supervision` tests. Both of its loops are inlined, and spend their time in a third function.

## Cost
The search takes a fifth of the limit, which is a second by default, and the time for its steps. A `spin` that an older build showed has another symptom on a new one.

**Review.** Five more loops each got one right name in four seeds: under 200 calls of recursion, and around `memcpy`, `format!`, a `BTreeMap` and the host. Two loops in one function are still one finding: [review-175](review-175-crashes-in-one-function.md).
