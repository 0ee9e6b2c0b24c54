# executables-19: under an emulator, a tested program changed real files

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

With `REPRISE_EMULATOR`, `mkdir` from generated code made a real directory, and the replay passed.

## Cause

Emulators refuse the seccomp filter. That was ignored, and all of a program's memory could run.

## Fix

Without the filter, only rewritten code may run. A page of code is left out if it has bytes that the loader skipped and that read as a system
call. A jump to any other page ends the run as `unsupported`.

## Test

`under_an_emulator_code_that_was_not_rewritten_makes_no_real_system_call` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost

Programs that generate code cannot be replayed under an emulator. This stops accidents only: a program shares the simulator's memory, so a
hostile one needs the farm's sandbox.

**Review.** Under QEMU, code on the stack, on the heap, in static data, in a shared or a private mapping of a file, and in a child made no real
directory. Each run was `unsupported`.
