# From an edit to a checked seed

**Problem.** It took 12 to 21.5 s, and the limit is 20. Timing each call of the compiler showed why it varied
so. The three crates that an edit to the store touches took 14 core-seconds, and the last step 87: `rustc`'s
thin LTO optimises every dependency again each time, redb and the standard library included. On idle cores
that is hidden, and on busy or slow ones it is not.

| Option, on a machine with a load of 50 to 125 | Core-seconds in the last step | A run's time |
|---|--:|--:|
| As it was | 87 | 1 |
| A sixth of the inlining threshold for hot calls | 76 | 1.005 |
| A twelfth, and less elsewhere | 69 | 1.003 |
| Far less inlining and unrolling | 55 | 1.18 |
| Optimising for size | 49 | 1.43 |
| **The linker does the LTO, and keeps a cache** | 35, 36 | 0.999 |

With the cache, a whole rebuild took 12.8 and 13.5 s at a load of 49. Builds with patches gain as well.
On a quiet machine with 32 cores **it gains no time**: six edits took 12.0 to 13.3 s, against 11.1 to 13.4, with 44% of the CPU.
There the wait is for three crates in turn and then for the largest module, which an edit always touches. The same commit gave the same ID
with a used cache in one directory and an empty one in another. Only the linker that comes with the compiler is sure
to read its bitcode, so with any other the compiler does the work as before.

The final build took 14.8 to 15.8 s there, and 19.8 s while other tenants slowed the machine. So the
limit is met, but **not safely**. More codegen units should shorten the wait, at some cost to every seed; we did not try it.

**What failed.** We first turned the profile's LTO off and gave every crate the linker's flag. Runs took 19% longer,
probably because a change of profile renames every function in [the tuning](tuning.md). Now only the last step gets
the flag.
