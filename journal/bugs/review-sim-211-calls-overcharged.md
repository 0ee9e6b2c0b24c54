# review-211: an honest handler of two seconds was a `spin`

Found by a review of the fixes that followed the audit.

## How it showed
A handler that computes the 43rd Fibonacci number by recursion takes 2.1 s of CPU. It was a `spin`, although the limit stands for about 5 s.

## Cause
A return or an indirect branch counted as 16 instructions. Those are slow in the counting copies, but not in the handler's own code.

## Fix
They count as four. That handler passes.

## Test
`a_handler_of_many_short_calls_is_not_overcharged`, in the driver's `supervision` tests.

## Cost
An endless loop of calls takes longer to stop. Three that took 6 to 11 s of CPU take 12 to 14 s.
