# review-223: the jump to a stub could cover a computed label

## How it showed
The review that found review-220 entered a spin loop, in assembly, at a label that it computed from another. The program crashed, as it does on ed49ed1e. Found by the reviewer of executables-16.

## Cause
The jump to a stub takes five bytes, and may cover several instructions. The loader avoids the labels that the file names, but cannot know those that are computed.

## Fix
A function may hide labels if it has a computed jump, and its code names an address inside it or a call pushes one. There the five bytes of the jump for a system call now lie within one instruction.
Where no instruction is long enough, the call traps.

ce98b6ef went further, and broke compiled code twice, so those parts were undone. It held counts of turns to the same rule, and loops lost them ([review-391](review-391-loop-before-a-tail-call.md)).
It also held every other site to it, and suspected any function that was pointed into, and loops trapped at each turn ([review-476](review-476-loops-trap-at-each-turn.md)).

In every function, a covered instruction that starts after those five bytes is now a trap that leads to its place in the stub. That is the usual shape of a system call.

**Still open:** a label within the five bytes of the jump for any other site, which includes the case that first showed the bug, and one that is computed from a pointer.
So is a label that the jump to a count of turns covers. That is safe only if the function's code names one of its own labels, and it does not lie between a test and its branch.

So is an address that is computed with no such sign, as by adding to a pointer to the function. No compiler does that. Treating the sites of every function in this way was tried:
two checked seeds then took 17 s of CPU and not 3 for chainkv, 14 and not 1.3 for gRPC, and 39 and not 18 for etcd. It was not kept, since it does not close the gap.
Counts of turns would have to go too, wherever a loop has no long instruction, and those loops would be `unsupported` again ([executables-16](executables-16-correct-waits-are-hangs.md)).

## Test
`a_function_can_jump_to_a_computed_label_near_a_system_call` in `reprise/linux/tests/linux/conformance.rs`.
`a_function_can_jump_to_a_computed_label_near_a_preemption_point`, with five cases, and `tests/audit/run review-223` show what is open, and are expected to fail.

## Cost
At ce98b6ef, one more trap in glibc, one in libgcc and 40 in Node, and none in chainkv, etcd, Redis or RocksDB. [review-221](review-machine-221-wild-pointer.md) has the measurement.
With these three fixes, the trace hashes of Redis and RocksDB change. The six plans in `examples/chainkv/bugs` and the ten in `examples/published` keep their verdicts and hashes.

**Review.** At ce98b6ef, a compiled function at a fixed address that ends by calling through a pointer was thought to hide labels. A loop of short instructions there lost its count of turns,
so a correct program that bba2e3ed runs was `unsupported` (review-391). The interpreters of Python, Ruby, Perl, PHP and Lua still ran.
The original script held then. Its case is now `label_in_a_waiting_loop`, which is as strict, and since review-476 was fixed it passes only by luck, as it runs the bytes of a jump's distance. The changed script shows a harder one.

**Since then.** Every byte of a patch traps, and the rules above are deleted: see [patches that are safe when wrong](../patches-that-are-safe-when-wrong.md). All the cases pass.
