# The seed that took 300 MiB

**Problem.** One seed in a large campaign took 298 MiB and over 2 s a run, against limits of 128 MiB and 2 s.

**The wrong guess.** It made 288 checkpoints and 14,965 jobs, so we blamed a lent snapshot for pinning redb's
pages. But no file grew past 2 MiB. Sampling page faults put over half of them under the writing of snapshots, and the trace
showed 78,450 copies *begun* in 18 s, for seven installed. Each began a file, and the simulated disk rightly keeps a
replaced file until its directory is synced.

**The cause** was a bug in the store. Any offer of another loan restarted a copy. The restart asked for a chunk; if
that loan had ended, the answer was another offer. With every message duplicated, each offer led to more than one.
With the duplication made to last a minute, the run is stopped as an event storm.

| Option | |
|---|---|
| Let an offer name the loan that it replaces | Exact, but changes the wire format. Not built. |
| Ignore offers until the source has been silent for a tick | Chosen. At most one restart a tick, whatever the network does. A loan that has really ended costs a tick or two more. |

The seed's plan then took 27 MiB, and 0.40 s where it had taken 1.57. A plan with one wiped disk and duplicated
messages is among the regressions. Without the fix it storms under two lucks of four, its own among them.
