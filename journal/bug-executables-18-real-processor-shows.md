# executables-18: the real processor showed in a run (partly fixed)

## How it showed

`rsqrtss`, `rcpss`, `logl` and `xgetbv` gave other bits under QEMU, and `rdrand` differed between runs.

## Cause

The loader left these instructions alone.

## Fix

It rewrites them, and a run that executes one is `unsupported`. Generated code is not rewritten. So each page of it is searched before it runs, and again after
each store to it (`kernel/generated_code.rs`). Such an instruction, or `cpuid`, gets a breakpoint if it lies among ordinary code. If it might be data, its page runs a step at a time.
Stepping alone was tried first, but a JVM keeps `rcpps` beside hot code, and a small Java program then did not finish in 100 s.

## Test

`what_is_not_emulated_is_never_ignored` in `reprise/linux/tests/linux/failures.rs`, and the conformance suite `generated_code`.

## Cost

Programs that execute these, as some built with `-ffast-math` do, cannot be tested. Each change between writing and running a page of generated code
costs a fault. Stepping every page in which the two bytes of an opcode merely occur would be certain, but too slow for a JVM. So the search decodes from some way before them,
and code that jumps into the middle of another instruction can evade it (`tests/audit/executables/repro/executables-18-instruction-inside-another`).

**Review.** `logl` is `unsupported`. The functions of `double`, `sqrtl`, `fmodl`, `strtold` and an unoptimised C++ `uniform_real_distribution` still
run.
