# executables-21: Go panics, broken assertions and corrupt replies passed

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`http: panic serving`, a false `always` with `NaN` in its details, and a Redis server that answered with garbage or a wrong length all passed.

## Cause

Go's words had to start the line. An assertion that did not parse was skipped. A malformed reply was taken for an incomplete one, and timed out.

## Fix

Go's words are matched after a logger's prefix, and a recovered panic by its stack. `NaN` and `Infinity` are read, and any other assertion that cannot
be read makes the run `unsupported`. A malformed reply counts as a value that nobody wrote.

## Test

`a_malformed_redis_reply_is_a_wrong_answer` and `an_assertion_is_never_dropped_for_what_its_details_hold` in `reprise/cli/tests/executables/verdicts.rs`, and unit tests in `checks/exits.rs` and `redis.rs`.

## Cost

None.

**Review.** `recovered from panic: runtime error: ...` without a stack passed. Go's `panic: runtime error: ` now counts anywhere in a line; the test
is in `checks/exits.rs`.
