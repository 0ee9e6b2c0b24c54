# verdict-16: printing 2 MB was a finding

Found by the outside check of the local command.

## How it showed

A correct system failed every seed with "printed more than 1024 KiB".

## Cause

One event could print only a 64th of the limit, so that a loop that prints would not be a hang on slow machines.

## A fix that was undone

The lower limit ends only a handler that has also nearly used up its counted work. An endless loop keeps its symptom.

## Other options

We first removed the lower limit. Under a test's smaller limit on work, a loop that prints then became a `spin`.

## Cost

An endless loop that prints ran up to 64 times as long, and shrinking one overran the 400 s of `a_crash_or_a_hang_shrinks_and_replays_like_any_failure`. So the fix was undone. Next, try a lower limit on output among the shrinker's tight limits.

## Test

`known_issue_one_handler_may_not_print_2_mb` in `reprise/driver/tests/supervision/os_shim.rs`.
