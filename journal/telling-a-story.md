# Telling a story from a trace

**The problem.** A reference run has about 330,000 events, and a shrunk one still has from 300 to
56,000, nearly all heartbeats. A reader has time for forty lines, and the tester may know nothing of
the system.

## What to tell

- *Only the causes of the evidence.* Rejected by reasoning: a lease bug's cause is a decision on
  another node, which no message connects to the stale read. The whole causal past is the opposite
  mistake, since heartbeats put everything in it.
- *Every log line after the first fault.* A stuck proposer logs one line 150 times.
- *Weigh everything and tell the heaviest*, which is what `story/plot.rs` does: kind, rarity, whom
  it concerns, nearness to the evidence. The weights were set by hand, from reading the stories of
  seven bugs planted in chainkv. They have not been measured against readers.

Those stories corrected several guesses:

- **Rare is not interesting in a shrunk run**, where everything is rare. The first real story (a
  directory never synced) spent 14 of 22 moments on counters such as `last_index: 6 → 7`. A counter
  is now mentioned only when it falls, and a probe's rarity also counts three reference seeds.
- **State changes repeat the log.** Under "left chain" they added two lines that said the same.
  They are now told only where the node logged nothing.
- **Lost messages crowd out decisions.** A partition of 810 ms gave 11 lines of lost probes and
  heartbeats. Now the fault counts them by kind, and the story gives one example of each.
- **Checks forget to cite the present.** The lease story ended before the bad read. The event in
  which a check fires is now always evidence.
- **Some causes are an absence**, which no trace shows. For the missing directory sync, the
  durability check now lists the files that the synced directory holds.

## Two passes

Causes point backwards, so one pass would have to keep every event or lose ancestors. The run is
traced twice instead: first for links and counts, then for the chosen events. Memory still grows with
the run, by one small link for each event. An unshrunk run of 230,000 events took 8 s on a busy
machine, and gave a page of 3.8 MB.

## The axis

Messages take 100 µs and faults take seconds, so on a true scale a causal chain is one vertical
stroke. The default axis gives each step of the story a width that grows with the logarithm of the
wait. The true scale is one key away, and the ticks are true times on both.

## Driving the browser

The `headless_chrome` crate locks 148 packages and took 76 s to compile on four cores, for the
eight or so protocol calls that the tests make. They speak the DevTools protocol over a pipe instead.

## Stopping in gdb

`tbreak handle` finds the node's handler in a build with line tables, but not in one with full debug
information, where functions are known by their paths. `rbreak` with a pattern had not finished after
ten minutes. So the build hands the debugger the handler's address.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

The default is one screen, with the most important lines of each part below. `--full` shows everything.

1. **Promised, observed.** The broken property, and the operations or backtrace that show it.
2. **Faults.** A power cut lists every unsynced change, and whether it was kept, lost or torn. reprise reruns the plan with
   each lost change kept. If the failure then goes away, the line says "the failure needs this".
3. **What happened.** What the nodes logged, wrote and sent, with places in the source. "Just after" is what
   a node would have logged next, had the run not stopped.
4. **History** of each key, value or file that the violation names, and of each `--follow TEXT`. One row for each node shows
   how it arrived, where it was written, and when it was synced or lost. reprise searches the bytes of messages and
   disk calls, so it cannot follow compressed or encrypted data.
5. **The nearest run that passes,** and the first things that happen in only one of the two runs.
6. **State** of each node at the failure.
7. **Source** (`--full`). A build carries its source files, so these are the lines that ran.
8. **When it became inevitable** (`--full`). The run is continued from 32 points with fresh luck, both *as planned* and
   *left alone*, with no further fault. The cause lies just before the *left alone* failure rate rises.
