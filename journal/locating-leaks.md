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
