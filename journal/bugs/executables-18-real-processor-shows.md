# executables-18: the real processor showed in a run (partly fixed)

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`rsqrtss`, `rcpss`, `logl` and `xgetbv` gave other bits under QEMU, and `rdrand` differed between runs. After the first fix, that still happened where code jumped
into the middle of another instruction, in generated code and in a program's own file alike.

## Cause

The loader left these instructions alone. The first search of generated code read its bytes in order, as a disassembler does.

## Fix

The loader rewrites them, and a run that executes one is `unsupported`.

Generated code is not rewritten. Each page of it is searched before it runs, and again after each store to it (`kernel/generated_code.rs`). If such an opcode, or that of `cpuid`,
lies at any offset, the page never runs freely. The simulator decodes from where the thread really is, and runs a copy of the next few instructions (`memory/copies.rs`).
This replaces the guesses at what is code, and the breakpoints. Stepping such pages was tried first, and a small Java program did not finish in 100 s. Breakpoints
on hidden opcodes were not tried: they change constants and the distances of calls, which a JVM reads back.

A page of a program's own file gets the same treatment if a jump, an operand or a relocation leads to a hidden opcode. A file's constants can no longer run.

**Still open:** an address inside one of a file's instructions that the program computes at run time (`tests/audit/run executables-18`). Such opcodes lie on 58 of the 339 pages of glibc's code,
59 of Redis's 277 and 355 of etcd's 2,559. Checking those pages would slow every program as it slows Node below, and an emulator could run none. Moving each
enclosing instruction to a stub would only turn the mismatch into a crash for which the program is blamed. Neither was built.

## Test

`what_is_not_emulated_is_never_ignored` and `an_instruction_that_is_hidden_inside_another_does_not_show_the_real_processor` in `reprise/linux/tests/linux/failures.rs`,
and the conformance suites `generated_code` and `doubtful_code`.

## Cost

Programs that execute these, as some built with `-ffast-math` do, cannot be tested. Each change between writing and running a page of generated code
costs a fault. On a busy machine, a checked seed of a small Java program that computes takes 25 s of CPU, where it took 8.

**Review.** `logl` is `unsupported`. The functions of `double`, `sqrtl`, `fmodl`, `strtold` and an unoptimised C++ `uniform_real_distribution` still
run.

**Review.** A copied call could overwrite its own target ([review-220](review-machine-220-rewriting-breaks-correct-code.md)). A Node script that sorts, hashes and throws gave the right result,
but its replay took 165 s at 4a9db68b, and 31 s at ed49ed1e, with optimised runtimes on a busy machine. A profile showed mostly the handling of faults.

## Computed jumps
Now that [every byte of a patch traps](../patches-that-are-safe-when-wrong.md), the instruction around each hidden opcode is moved to a stub, and a jump to the opcode is `unsupported`.
The test is the case `computed_jump_into_an_instruction` of `what_is_not_emulated_is_never_ignored`.

The rest is a limit of any tool that runs code on the real processor. An opcode must stay if its bytes may be read as data or copied, or if there are no five bytes to patch. No processor can be made to trap `rcpps`,
and none lets a process trap `rdrand`. So only emulating every instruction would close the gap. It gives no wrong verdict: such a program really does vary, and is reported as a mismatch, or as a replay that differs.
