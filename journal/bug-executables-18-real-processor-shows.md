# executables-18: the real processor showed in a run (partly fixed)

## How it showed

`rsqrtss`, `rcpss`, `logl` and `xgetbv` gave other bits under QEMU, and `rdrand` differed between runs.

## Cause

The loader left these instructions alone.

## Fix

It rewrites them, and a run that executes one is `unsupported`. Generated code is not rewritten, so there they still run as they are
(`tests/audit/executables/repro/executables-18-generated-code-sees-the-processor`).

## Test

`what_is_not_emulated_is_never_ignored` in `reprise/linux/tests/linux/failures.rs`.

## Cost

Programs that execute these, as some built with `-ffast-math` do, cannot be tested.

**Review.** `logl` is `unsupported`. The functions of `double`, `sqrtl`, `fmodl`, `strtold` and an unoptimised C++ `uniform_real_distribution` still
run.
