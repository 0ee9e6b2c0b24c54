# Catching a leak, and saying where it is

## Where two runs parted

Rerunning both sides with full traces finds only a leak that happens again. So every run writes 16
bytes a handler into memory that it shares with the driver, and the two sets of notes are compared
only after a mismatch. The same notes name the fatal handler of a process that dies without a word.

It is not free. With the notes removed, 20 chainkv seeds took 384-422 ms each against 424-434 ms,
on a loaded machine and with the first page faults included; `perf` puts the writing itself at 1.2%.
They add 7 MiB to a process. Four bytes of hash alone would be cheaper, but the handler's name would
then have to come from a rerun, which may go a third way. That was not built.

## Histories that differ

Two lasting processes that run the same seeds have the same history, so a value left over from the
previous run is the same in both. Three processes taking turns never agree on the previous run. A
fresh process for every run would share too much in the other direction, and pay page faults: on the
testbed, a checked seed that dies costs 7.9 ms, against 1.6 ms for a pass.

That still misses a static counter on a rare path, which reads zero on both sides the first time.
After each run the build therefore looks for static and thread-local words that have changed for the
first time, and such a seed runs again in the same process.

We guessed that this would go quiet after a few seeds. On chainkv it fired on more than half of the
first 40, because malloc's free lists came into use one at a time. With those left out, it repeated
only the first seed or two of the 30 that we tried.

## Beginnings that differ

A hunt of eight seeds sometimes missed `static-cache`, which keeps the first run's retry interval. Looking closer, it was
worse than that. A job's three processes began with only two seeds between them, and three seeds in five leave that setting
alone. If those two agreed, the job stayed blind, but for one seed in 256. A job with one seed ran it first in both
processes, and could never see a cache.

| Hunts of eight seeds that found it, of 12 | One job | Eight jobs |
|---|--:|--:|
| Before | 6 | 0 |
| Now | 12 | 12 |

Now a job's first seed follows a stranger in its second process, and each of the next seven has a new process for its second
run. The stranger takes the place of the repeat, which is needed only if *both* runs changed something new, so the cost is
mostly that of starting more processes: once for each job, 0.04 to 0.3 core-s on chainkv in four trials. A hunt of a dozen seeds a job pays up to 9%.

We meant to try several strangers whenever a named static changed. But the clean store changes some too, in `memchr` and `fragile`, so
every hunt would have paid a few core-seconds, about what a common bug costs. That was not built. Our first rule asked whether
the first run had changed a new word, and not whether its process was new; a test showed that a used process often does.

## From the handler to the cause

Fourteen leaks written without sight of the detector were all caught, but three reports were little
use. A static counter showed two request numbers and no name. Four unwritten bytes showed two hashes,
since a message's description leaves them out. A sort by address showed two digests: it went only
one way in nine reruns. A checked run changes everything at once, which is right for noticing and
says nothing of why. So a mismatch now starts experiments that change one thing each, in fresh
processes that stop at the event in question. Each side must repeat three more times to be believed.

**Address order.** The reruns did vary the heap, but only within a 16 KiB chunk; the order of chunks
was left to history, which no rerun repeats. Rerunning more often would still be luck, and was not
built. A trial takes its chunks from one reservation, upwards or downwards, so every pair of small
blocks changes places. It may part sooner than the checked runs did, and we report that earlier event.

**Uninitialised bytes.** A hash on each send would say which one differed, but would change every
trace file. The bytes are sent only when the locator asks. They still do not say where the memory
came from, so a trial fills the first *n* allocations with ones and the rest with zeros, and bisects
on *n*. A trial's `realloc` always moves the block, because growth in place gains no garbage: that
is our explanation for checked runs missing the zoo leak's first bad send, at event 38, until event
43. Checked runs keep the cheaper way. The first backtrace was half serialiser, and nearly pushed out
the line that mattered, so it now keeps only the workspace's own calls.

**Statics.** Listing those that changed was the cheap option, but it would accuse every lazily built
table. Copying a used process's values into a fresh one would copy dangling pointers. Going the other
way only leaks: the used process sets variables back to their first bytes, runs, and restores them,
and bisection finds the one that makes it act fresh. That process is then thrown away,
and its history with it, which is probably why the zoo's cached setting now flags 3 seeds of 8, not 6.

A hasher seeded from randomised addresses still gives one finding for each handler. We could group
by the line that sends, but unrelated leaks share a send helper, so that would hide one behind another.

Trace files and hashes of seeds 1 to 3 are the same before and after. Under Cachegrind, seed 1 in
a new process went from 1,210.4 to 1,213.5 million instructions. Two million of that is a copy of the
statics, once for each process. The rest, 0.09%, is mostly the allocator asking whether it is in a trial.

## A leak that an abandoned attempt hides

After an edit of the store had redrawn all luck, `a_leak_that_soon_settles_is_found_and_named` listed its one leak twice: once by name, and once as "an unidentified source".
Seed 5 starts again for a kill inside a wait. Its first attempt raises the leaked high-water mark to its limit, so the last attempt is the same in every process, and the outcomes agree.
Only the text of a trace, which keeps the first attempt's settled events, differed. That path made no experiments. Nor could they have worked, since a suspect's digests came from its last attempt.

Now a suspect notes each event when it first gets there, which is where a trial stops, and a difference of hashes in the text is diagnosed like any other.
That also removed the two whole runs in fresh processes with which suspects were compared. The same eight seeds now give one finding, with seven seeds.

## Traps

Overriding a C function by defining it leaves no way to reach the real one in a static program, so
we use the linker's `--wrap`. Seccomp would catch most of the same calls, but QEMU refuses it, and a
finding should replay there with the same symptom.

Stacks are symbolised by the driver, once for each address, so a dying process needs no heap or
files. A flood of deaths does not parse the debug information again and again.

## The traced rerun

Describing every event and dropping it costs about 2.2 untraced runs on chainkv, so a failing seed
costs 2.1 times a passing one. Sending the trace too costs 3.5 runs. Log lines are not hashed, which
we noticed late: an address in one gave equal hashes and different trace files. One seed in 512 is
now compared word for word.

## What the tests caught

- `exit` was reported as a leak: the standard library calls `sigaltstack` on its way out.
- A loop of small prints was a flood in one run and a spin in the next, and so a mismatch. One
  handler now has a small share of the output limit.
- Under QEMU 7, every signal handler faulted, because it is entered on a misaligned stack.
- Backtraces lacked the very function that panicked. Line tables give no name to a function into
  which nothing was inlined, so those come from the symbol table.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

**Calls to the operating system are trapped.** The first real clock reading, random draw, thread, file, socket, sleep or
environment variable stops the run, with a backtrace. That includes dependencies, and a `HashMap` with default keys.
Printing is allowed. So are `ln`, `powf` and the like, which a build computes in a portable way.
So is asking for the processor's features: a build sees a plain x86-64, with SSE2 and nothing later, on every machine.
An instruction whose result depends on the processor (`rcpps`, `rdrand`, the `fsin` or `fyl2x` behind C's `long double` functions) stops a run that reaches it, as `instruction`.
The driver finds those by disassembling the build, so it does not see code that a handler generates, or that hides inside another instruction.
No processor can trap those, so they show only as a mismatch, or as a replay that differs on another processor.

**The rest is caught by comparison.** Each reference seed runs twice, in processes with different addresses, uninitialised memory,
environments and histories. Any two blocks that the run gets from Rust's allocator or C's `malloc` lie in opposite orders in the two.
Static variables keep their order, and so may blocks that are aligned to more than a page, or that a library maps for itself. Two runs can also miss a rare property of an address, such as a collision of hashes.
A run that fills a lazy static variable is repeated, since it allocates differently the next time.
Every short run that fails or enters the corpus also runs twice. When two runs differ, reprise shows the first differing event from both
sides. It then changes one condition at a time, to name the source: an allocation, a static variable, or the order of addresses.
If only traced runs differ, the symptom is "tracing changes the run"; look for a side effect in a log statement.
If only their log lines or descriptions differ, it is "the words of the trace".
Every failing seed is traced twice, but only a sample of those that pass, so a short hunt can miss those two.
