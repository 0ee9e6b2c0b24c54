# verdict-16: printing 2 MB was a finding

Found by the outside check of the local command.

## How it showed

A correct system failed every seed with "printed more than 1024 KiB".

## Cause

One event could print only a 64th of the limit, so that a loop that prints would not be a hang on slow machines. Hangs are now judged by counted work, which is the same on every machine.

## Fix

The lower limit is gone.

## Cost

An endless loop that prints runs up to 64 times as long. Its symptom says 65536 KiB, or is a `spin`, so a declaration of such a bug needs the new words.

## Test

`one_handler_may_print_all_that_a_run_may` in `sim/src/build/output.rs`.
