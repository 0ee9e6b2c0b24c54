# review-220: counting the turns of loops broke correct code

Found by a review of the fixes that followed the audit.

## How it showed
A review of executables-16 and 18 wrote small functions in assembly, after patterns that compilers and libraries use. Four gave a wrong result in silence, and others crashed.

## Cause
- A count before a call changed the flags. Go keeps them across its calls of `duffzero`.
- The jump to a count covered a label that the loader did not know: one that is computed from another, as in glibc's `printf`, or one after padding, as a landing pad may be.
- It covered the instruction to which a handler of faults skips.
- The C library may jump past a `lock` prefix, and so into the middle of an instruction that had been moved. Preemption points had that fault before.
- A copy of a call stored its return address before it read its target, which may lie just there.

## Fix
- A count before a call keeps the flags.
- No count covers an instruction after padding, or a known entry. In a function that names its own labels and has a computed jump, it may join a branch only to what that tests.
- A handler that returns to a covered instruction resumes in the stub.
- A jump past a `lock` prefix is removed, since the prefix has no effect here.
- Such a call is stepped, and not copied.

## Test
`code_that_is_easy_to_break_by_rewriting_computes_what_it_would_on_linux` in `reprise/linux/tests/linux/conformance.rs`. Each of its seven cases fails without the fix.

## Cost
Three more instructions in a count before a call, and fewer places for a count. Stubs change size, so libraries may lie at other addresses.

All six plans in `examples/chainkv/bugs` still fail with their patches and pass without, and the ten in `examples/published` still fail.
