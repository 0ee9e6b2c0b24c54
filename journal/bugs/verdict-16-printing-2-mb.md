# verdict-16: printing 2 MB was a finding

Found by the outside check of the local command.

## How it showed

A correct system failed every seed with "printed more than 1024 KiB".

## Cause

One event could print only a 64th of the limit, so that a loop that prints would not be a hang on slow machines.

## Fix

The lower limit ends only a handler that has also nearly used up its counted work. An endless loop keeps its symptom. The shrinker treats it as a runaway, with a 64th of the output among its tight limits.

## Other options

We first removed the lower limit. Under a test's smaller limit on work, a loop that prints then became a `spin`.

## Cost

An endless loop that prints ran up to 64 times as long, and shrinking one overran the 400 s of `a_crash_or_a_hang_shrinks_and_replays_like_any_failure`. So the first fix, which lacked the tight limit, was undone.

## Test

`one_handler_may_print_2_mb` in `reprise/driver/tests/supervision/os_shim.rs`.
