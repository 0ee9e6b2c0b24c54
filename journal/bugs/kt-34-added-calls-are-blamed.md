# KT-34: an edit that added disk calls was blamed

Found by the outside check of the tester.

## How it showed

The service of `reprise init`, without its sync of the directory, and an edit that repeats another sync: `introduced` in 2 gates of 24.

## Cause

The fault waited for a call that only the change makes. Other counts fail on both builds, so nothing cleared it.

## Fix

Neighbouring counts are one window, which may move or grow. That edit then passed 35 gates of 35, and a twin failed 8 of 8.
Our first version left 9 of 40 undecided. It wanted the base to fail twice as often at another count, but past the window's end the crash often comes in the next request.

## Test

`driver/tests/triage/origin.rs`: `an_edit_that_adds_calls_within_an_old_bugs_window_is_not_blamed`.
