# review-farm-11: A confined build was blamed for its driver's memory

Found by the project's tests.

## How it showed

In one run of the sandbox's tests, three hangs were `crash (memory)` inside the sandbox, and hangs outside it.

## Cause

A confined build cannot read `/proc`, so its watchdog uses the peak from `getrusage`. That peak survives `exec`, and starts at the driver's.

## Fix

The watchdog does not act on a figure that is no higher than the one that it started with.

## Test

`sandbox::the_memory_that_a_driver_has_held_is_not_counted_against_its_build`, in `reprise/cli/tests/farm`.

## Cost

Under so large a driver, memory that C code takes is noticed only above the driver's peak. The sandbox's own limit still holds.

**Review.** On a real worker, an endless loop was a `hang` and a hoarding run a `crash (memory)`, as in a local hunt. No other way to a large driver was tried.
