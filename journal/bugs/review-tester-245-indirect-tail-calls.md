# review-245: an executable's loop of tail calls through pointers had no one symptom

## How it showed
Replays of one seed placed the loop in either of two functions that call each other through pointers. Found by the reviewer of review-176.

## Cause
[review-176](review-176-loops-without-returns.md) followed only direct jumps.

## Fix
Once the loop is found, the thread runs on for eight of the watchdog's signals, with a breakpoint on each indirect jump that lies ahead of it. Where those lead is added to the direct jumps,
and the loop goes by the first of its functions' names, as before. A jump that the loop takes less often than that may still be missed.

The simulator's own code now runs for much of that time, so during the search the watchdog's signals are not held against it.

## Test
`a_loop_of_tail_calls_or_of_long_jumps_has_one_name_wherever_it_is_stopped` in `reprise/cli/tests/executables/verdicts.rs`, with the case `announce`. Without the fix that is `in await_answer`.

## Cost
A hang that can reach an indirect jump takes 0.8 s longer to report. Such findings can get new IDs.

**Review.** A loop over three functions and an interpreter each had one name in three replays, and a hunt in which six of ten seeds hang in that interpreter gave one finding.
At ce98b6ef, as at bba2e3ed, a loop that changes function only after a million jumps still had two symptoms (review-393). The deleted script holds, and the case `announce` is stricter, since it requires one given name.
