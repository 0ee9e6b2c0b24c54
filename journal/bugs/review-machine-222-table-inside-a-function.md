# review-222: a table inside a function was rewritten, if only other code or a pointer named it

## How it showed
A review of executables-27 put a table within the bounds of a function in assembly, and read it through a pointer. Its bytes had changed. Found by the reviewer of executables-27.

## Cause
The loader took all of a function for code, but for a table that the function names itself. A pointer into a function may as well be a label, or a mere number.

## Fix
Taking every named address for a table was tried in 4f210fdd. That left real code of programs at a fixed address without its stubs, and 13a8eccd undid it.

Now the loader follows each function's direct jumps, from its start and from wherever other functions enter it (`loader/constants.rs`). A run of bytes that those never reach is left alone if:

- an instruction loads from it, or a symbol calls it data; or
- it cannot be code: it has an invalid or privileged instruction, or runs off the function's end with no jump, call or return. This is judged apart for each stretch between jumps.

ce98b6ef also left a run alone if anything named it and the function had no computed jump. That took compiled code for tables, and was undone
([review-390](review-390-cold-cases-taken-for-tables.md), [review-392](review-392-catch-blocks-taken-for-tables.md)).

**Still open:** a table that follows a call, which may return there, and one that reads as code and is used only through a pointer. The latter looks just like a case of a `switch`, a `catch` block or a label of an interpreter.
Both attempts to leave such runs alone hid races in ordinary programs, which is worse. Calling them `unsupported` would refuse every `switch` in a program at a fixed address.

## Test
`a_table_inside_a_function_keeps_its_bytes_if_it_is_loaded_from_or_is_no_code` in `reprise/linux/tests/linux/conformance.rs`. Its case `table_at_the_end` is the one that first showed the bug.
`a_table_inside_a_function_keeps_its_bytes_though_it_reads_as_code` and `tests/audit/run review-222` show what is open, and are expected to fail.

## Cost
One more pass over each function when a file is loaded; [review-221](review-machine-221-wild-pointer.md) has the measurement. Code that is taken for a table has no preemption points, and its turns are not counted.

**Review.** At ce98b6ef, compiled code at a fixed address was taken for tables: the cold cases of a `switch` (review-390), and C++ `catch` blocks (review-392).
Races there that bba2e3ed finds in 27 and 12 of 30 seeds passed all 30, correct waits were `unsupported`, and an `rdrand` ran for real. Position-independent builds of the same programs were right.
The original script holds. Its case is now in the conformance test, which is as strict, and the changed script shows a harder one.

**Since then.** A failure that such a table causes is `unsupported`: see [patches that are safe when wrong](../patches-that-are-safe-when-wrong.md). The tests are in `reprise/cli/tests/executables/rewriting.rs`.
