# SIM-5: a run could depend on the processor unnoticed (partly fixed)

## How it showed
Code that tested `is_x86_feature_detected!`, or called the C library's `exp10`, gave a finding that had another trace under `qemu-x86_64 -cpu qemu64`.
If only a check depended on the processor, `replay` said "Passed" there and exited with 0.

## Cause
A build of handlers saw the real `cpuid`, and both runs of a seed share a processor. A plan recorded only the trace hash, which does not cover the verdict.

## Fix
After linking, the driver replaces every `cpuid`, the C library's too, by a call of a fixed answer: a plain x86-64 (`runner/build/cpuid.rs`).
Trapping it would not do, since emulators and some processors cannot. A plan also records how its run ended, and `replay` exits with 2 if that differs.

Still open: instructions such as `rcpps` give different results on different processors. A hunt does not notice, and only a replay elsewhere does.

## Test
`a_build_and_its_c_library_see_the_same_processor_everywhere` and `a_replay_with_the_recorded_hash_and_another_verdict_differs`, in the driver's `supervision` tests.
The test of a replay that differs now uses `rcpss`, since the feature that it used to ask for no longer differs. `tests/audit/run sim-5` shows what is open.

## Cost
Paths for SSE4 and AVX no longer run in a build of handlers. The driver needs `iced-x86`. Older drivers refuse a plan with `recorded.ending`.

**Review.** A system that links `ring`, `blake3`, `sha2`, `zstd` and `crc32fast` builds, and passes 20 seeds.
