# review-222: a table inside a function is rewritten, if only other code or a pointer names it

## How it showed
A review of executables-27 put a table within the bounds of a function in assembly, and read it through a pointer. Its bytes had changed.

## Cause
The loader takes all of a function for code, but for a table that the function names itself. A pointer into a function may as well be a label, or a mere number.

## Fix
Open. Taking every named address for a table was tried in 4f210fdd. That left real code of programs at a fixed address without its stubs, and 13a8eccd undid it.

## Test
`tests/audit/run review-222`, an expected failure.

## Cost
None yet.
