# SIM-5: a run could depend on the processor unnoticed (fixed for compiled code)

Found by the audit of 3b9bb35, in its review of the simulator.

## How it showed
Code that tested `is_x86_feature_detected!`, or called the C library's `exp10`, gave a finding that had another trace under `qemu-x86_64 -cpu qemu64`.
If only a check depended on the processor, `replay` said "Passed" there and exited with 0.

## Cause
A build of handlers saw the real `cpuid`, and both runs of a seed share a processor. A plan recorded only the trace hash, which does not cover the verdict.

## Fix
After linking, the driver replaces every `cpuid`, the C library's too, by a call of a fixed answer: a plain x86-64 (`runner/build/cpuid.rs`).
Trapping it would not do, since emulators and some processors cannot. A plan also records how its run ended, and `replay` exits with 2 if that differs.

Instructions such as `rcpps`, `fsin` and `rdrand` have no fixed answer. The driver writes an illegal opcode over each (`runner/build/unportable.rs`), and a run that reaches one is
nondeterminism, with the property `instruction`. One that is only linked does no harm. The list is the one for executables. Both rewrites now cover assembly code whose symbol has no size.

Still open: disassembly cannot see code that a handler generates, or one instruction inside another. Only a replay elsewhere shows those.
No fix was built. No processor can be made to trap `rcpps`, so each page that holds its opcode anywhere would have to run from checked copies, and about a sixth of glibc's pages
hold such an opcode ([executables-18](executables-18-real-processor-shows.md)).

## Test
`a_build_and_its_c_library_see_the_same_processor_everywhere` and `a_replay_with_the_recorded_hash_and_another_verdict_differs`, in the driver's `supervision` tests.
`an_instruction_that_depends_on_the_processor_is_the_same_leak_everywhere` has four instructions, one of them in the C library.
`an_instruction_that_hides_inside_another_is_a_leak_too` is an expected failure.
Three tests of mismatches need a leak that is not trapped, so their `rcpss` and `rdrand` now hide inside a `mov`. The acceptance tests expect `rdrand` among the trapped calls.

## Cost
Paths for SSE4 and AVX no longer run in a build of handlers. The driver needs `iced-x86`. Older drivers refuse a plan with `recorded.ending`.
A system that executes such an instruction now fails even if the result does not matter, and one that does so before `main` does not start.

**Review.** A system that links `ring`, `blake3`, `sha2`, `zstd` and `crc32fast` builds, and passes 20 seeds.
With instructions trapped, those libraries still run, and so do 32 mathematical functions of `f32` and `f64`, and some of the C library's and of `libm`. A `HashMap` is still `entropy`.

## Why the rest is a limit
A handler shares its process with the simulator, and may jump to any byte or write new code. No processor can be made to trap `rcpps`, so a tool would have to emulate every instruction to see one there.
Counted runs, which only copy the code, already take three to five times as long. Forbidding generated code would fail every system that embeds a compiler, though few of those use such an instruction.

No verdict is wrong for it. The run is a true run on that processor, `rdrand` shows as a mismatch, and a replay on another processor says that it differs and exits with 2.
