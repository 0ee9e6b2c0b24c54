# review-222: a table inside a function was rewritten, if only other code or a pointer named it (partly fixed)

## How it showed
A review of executables-27 put a table within the bounds of a function in assembly, and read it through a pointer. Its bytes had changed. Found by the reviewer of executables-27.

## Cause
The loader took all of a function for code, but for a table that the function names itself. A pointer into a function may as well be a label, or a mere number.

## Fix
Taking every named address for a table was tried in 4f210fdd. That left real code of programs at a fixed address without its stubs, and 13a8eccd undid it.

Now the loader follows each function's direct jumps, from its start and from wherever other functions enter it (`loader/constants.rs`). A run of bytes that those never reach is left alone if:

- an instruction loads from it, or a symbol calls it data;
- anything names it, and the function has no computed jump that could lead there; or
- it does not read as code: it has an invalid or privileged instruction, or runs off the function's end.

In 17 real files, among them the examples' and Node, that found a table in OpenSSL's `RC4_options` and one in Go's `sig.StandardCrypto`. It also leaves alone 131 runs of code in Python, 29 in Node
and one in a static C program, all at a fixed address. None of those has a system call or a locked instruction.

**Still open:** a table that follows a call, which may return there, and one that passes all three tests. The latter looks just like a case of a `switch` or a label of an interpreter.
Leaving all such runs alone is much what 4f210fdd did, and a loop there then cannot be interrupted (`with_a_named_arm` in `working_loops.c`). Calling them `unsupported` would refuse every `switch` in a program at a fixed address.

## Test
`a_table_inside_a_function_keeps_its_bytes_whoever_names_it` in `reprise/linux/tests/linux/conformance.rs`. Each of its five cases fails without the fix.
`tests/audit/run review-222` shows what is open.

## Cost
One more pass over each function when a file is loaded; [review-221](bug-review-machine-221-wild-pointer.md) has the measurement. Code that is taken for a table has no preemption points, and its turns are not counted.

**Review.** At ce98b6ef, compiled code at a fixed address was taken for tables: the cold cases of a `switch` (review-390), and C++ `catch` blocks (review-392).
Races there that bba2e3ed finds in 27 and 12 of 30 seeds passed all 30, correct waits were `unsupported`, and an `rdrand` ran for real. Position-independent builds of the same programs were right.
The original script holds. Its case is now in the conformance test, which is as strict, and the changed script shows a harder one.
