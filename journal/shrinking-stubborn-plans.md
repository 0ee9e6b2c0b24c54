# Shrinking plans that survive no plain removal

## The problem

Some plans kept 20 faults where two would do. `cargo xtask bench-shrink` shrinks up to four hunted
failures of each planted bug. A result is good if it has at most twice the faults of the bug's written
plan, plus two, and passes once the bug is fixed. Reading the bad results showed three causes.

1. **The harm is noticed late.** Every cut of idle time kept the luck of what followed it, and so
   changed the luck of the harm before it. Cuts can now keep the start of the run instead.
2. **A fault is needed only for its side effects,** such as which node leads. The random search tried
   only the last faults of a run, and only above five faults. It now also drops faults from anywhere
   or from the middle, and goes on down to two.
3. **Small plans give another symptom.** In one case, 140 candidates broke the same property in another
   way while none had the symptom that must be kept. The search now varies those too (33fd1ac).

## Results

| Failures | 355af21's shrinker | 7cb9607 |
|---|--:|--:|
| 122 of 38 bugs, found with all checks | 118 | 121 |
| of which held out: 58 | 57 | 58 |
| 97 of 30 bugs, found with the checks that a client could make | 91 | 91 |
| of which held out: 45 | 43 | 43 |
| 39 of 10 bugs in OmniPaxos, held out | 39 | 39 |

Every shrunk plan passed on the fixed build. At 33fd1ac the first and last rows were the same. In the
first row, plans with more than five faults fell from 13 to 7, and the total CPU time rose from 455 to
838 core-seconds.

**With clients' checks there was no gain at 7cb9607, and 91 of 97 misses the target of 95%.** 33fd1ac
mended one more of those failures (92 of 97), but was written after we had read them, held-out ones included.

## What is left

- One failure got worse. The old shrinker reached 5 faults in 47 core-seconds; the new one stays at 23
  after 386, and says that it stopped early. It is the case behind cause 3, so that guess was at best
  incomplete. The budget rose from 150 whole runs to 1,000, which is why it costs so much.
- A guided failure that needs two power cuts at exact disk calls keeps 16 of 32 faults. Any earlier
  change moves those calls. Shrinking it would take a new guided search, not a smaller plan.
