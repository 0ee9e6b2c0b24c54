# review-210: an endless loop that waits for memory or the kernel ran on for minutes

Found by a review of the fixes that followed the audit.

## How it showed
A handler that followed a cycle through 64 MiB, and one that kept allocating 300 MiB, had no verdict after 150 s. Before work was counted, the limit was 5 s.
A farm's worker allows a run only 300 s.

## Cause
SIM-6's fix switched the limit on time off while work is being counted. Such a loop executes very few instructions in a second.

## Fix
A counted handler is also stopped after twelve times its limit, which is 60 s of CPU, and after more on a slower machine. The watchdog's signal uses up the counter,
so the thread goes back to its own code, and the loop is named as usual. Both loops are now a `spin` after 64 s.

## Test
`an_endless_loop_that_executes_few_instructions_is_stopped_in_time`, in the driver's `supervision` tests. It allows 150 s of CPU, and without the fix was ended by hand after 199 s.

## Cost
A handler that would return within the count, but whose counted run takes about a minute, can be a `spin` on one machine only. The README lists that under SIM-6.
