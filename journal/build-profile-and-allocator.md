# How builds are compiled, and what they allocate with

Two costs pull against each other: CPU per seed, and the rebuild after an edit or a patch, which is
paid some forty times for the zoo and once for every attempt at a fix.

All figures are for chainkv, on a machine with a load of 35 to 55 on 32 cores, so the absolute times
are two or three times too high. Variants took turns seed by seed, over the same 20 seeds, in two or
three separate trials. Differences under about 3% are noise.

## Link-time optimisation

| | CPU per run | Rebuild after an edit to chainkv-core |
|---|--:|--:|
| none across crates (chosen) | 424-441 ms | 48 CPU-s, in parallel |
| thin | 424-441 ms | 114 CPU-s, in parallel |
| fat, one codegen unit | 393-398 ms | 98 CPU-s, nearly all on one core (90 s) |

We began with thin, guessing that calls between the simulator and the store would want inlining. It
gained nothing that we could measure; most of those calls go through `dyn Host`. Commit e4abfc4 removes
it. Fat is 10% faster, and pays for itself after about a thousand checked seeds, but not in the
edit loop, so it was left to two environment variables. [Tuning](tuning.md) has since replaced those.

`panic=abort` was not an option: a broken `always!` leaves its handler by unwinding. Overflow
checks stay on because they find bugs; their cost was not measured.

## Allocator

A build needs its own allocator anyway, to count live bytes and to vary addresses. The question was
what to put under the count.

| Under the count | CPU per run | Peak memory |
|---|--:|--:|
| free lists up to 1 KiB, then glibc (chosen) | 424-434 ms | 47 MiB |
| glibc alone | 457-470 ms | 44 MiB |
| mimalloc | 467-488 ms | 93-97 MiB |

We expected mimalloc to win. It also reads the clock, the environment and the kernel's randomness,
so the traps had to be switched off to measure it at all. Our free lists need no lock and no header,
since Rust passes the size when it frees, and they let each process hand out addresses in another
order. The two losers were a line or two each on a scratch copy, and were never committed.

## Patched builds

A patched copy shares no compiled code with the working tree, because the flags that hide the
directory's name differ. So there are up to eight lasting slots, each with its own copy and its own
dependencies, and only files whose contents changed are written to them. A slot's first build costs
165 CPU-s. One shared slot would save that, but would serialise the zoo. That was not measured.

The ID is a hash of the executable rather than of its inputs. A list of inputs can miss one, and
would not notice damage. The price is that moving a comment changes the ID, through the line tables.
