# executables-25: calls that Linux answers crashed the simulator

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A large hole, a shrunk mapping, two epoll instances that watch each other, and bad addresses in `mremap`, `sendmsg` and `clock_gettime` were blamed on the program.

## Cause

Ranges were allocated whole, or used unchecked.

## Fix

Holes are punched a piece at a time, and the others fail as on Linux. A fault in the quick `clock_gettime` makes the call again as an ordinary one.
`int 0x80` in generated code is `unsupported`. A farm's sandbox makes that call fail, where it used to kill the simulator, so the verdict is the same there
(`a_32_bit_call_from_generated_code_is_unsupported_in_a_farms_sandbox_too`).

## Test

The conformance suites `file_details`, `protection` and `closing`.

## Cost

None.

**Review.** `clock_gettime` with an unmapped pointer was still a crash, and `int 0x80` still killed the simulator. Fixed; tests: the suite
`protection`, and `a_32_bit_call_from_generated_code_blames_no_program`.

**Review.** With a farm from before its fix, `a_32_bit_call_from_generated_code_is_unsupported_in_a_farms_sandbox_too` fails with SIGSYS.
