# Answering reaches for entropy and the time

**Problem.** `raft` takes its election timeouts from `rand::thread_rng`, which the traps stop. Answering
`getrandom` from the seed is not enough: `std` and `rand` ask once for each thread, and a build makes
thousands of runs on one, so the second run would go on from the first one's generator.

**Options.**

1. A new thread for each run. Not built: the build's own filter forbids `clone` to the simulation's
   thread, and the allocator's free lists, the watchdog and the search for residue all belong to it.
2. Set back all thread-local storage. Not built: that holds the C library's and the allocator's state
   too, and it would hide a thread-local that really leaks.
3. Set back only the generators, found by name. A sandboxed build cannot open its own file, so the driver
   writes their places into the executable after linking. That also serves a run by hand or under gdb.

Option 3 was built. `__cxa_thread_atexit_impl` is wrapped, so that a generator is destroyed before it is
set back, and not leaked. Names are a weakness: an unknown generator is a `mismatch`. But the search
for residue names the variable, and one line in the manifest then adds it.

**How often to set them back.** I expected that seeding afresh in each handler, keyed by node and
millisecond, would shrink clearly better than one stream for the run. It did not. Each failing seed of two
planted mistakes was shrunk alone, and the faults that were left counted:

| | `vote-not-saved`, about 60 seeds | `read-without-quorum`, about 43 |
|---|--:|--:|
| Once a run (the call in `set_entropy` removed) | 2.68 ± 0.18 | 1.50 ± 0.12 |
| Each handler, keyed by the second | 2.72 ± 0.15 | 1.91 ± 0.25 |
| Each handler, keyed by the millisecond | 2.52 ± 0.11 | 1.48 ± 0.11 |

An earlier sample of 15 seeds had even favoured once a run: 2.3 against 2.8, and 1.3 against 1.4. Raft
draws only when its role or term changes, and these failures need few faults, so there may be little
to disturb. The last row stays because it is no worse, and because one node's draws then never depend on
another's, as with all other luck.

**What is hashed.** Hashing every reach would make a mismatch of any `HashMap` in a static that is filled
on first use, and of any log line that reads the clock only when traced. So the hash takes the key and the
readings that each handler is offered, and each draw that is not for a map. One case is left: a handler
that fills such a static and then depends on the order of another new map, since `std` counts its maps.

**Clocks** are handed over before a handler, because a reach comes while the handler has borrowed the
world. So a reading just after a blocking disk call is early, until the next host call.
