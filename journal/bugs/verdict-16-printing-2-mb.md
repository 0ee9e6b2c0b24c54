# verdict-16: printing 2 MB was a finding

Found by the outside check of the local command.

## How it showed

A correct system failed every seed with "printed more than 1024 KiB".

## Cause

One event could print only a 64th of the limit, so that a loop that prints would not be a hang on slow machines.

## Fix

The lower limit ends only a handler that has also nearly used up its counted work. An endless loop keeps its symptom.

## Other options

We first removed the lower limit. Under a test's smaller limit on work, a loop that prints then became a `spin`.

## Cost

An endless loop that prints runs up to 64 times as long, though no longer than a `spin`.

## Test

`one_handler_may_print_all_that_a_run_may` in `sim/src/build/output.rs`.
