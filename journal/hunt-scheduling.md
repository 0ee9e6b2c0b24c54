# Sharing cores between searching and shrinking, and counting their cost

## The problem

`--jobs N` should mean N cores, all busy. Searching fills any number of them. A shrink is some
hundreds of runs, of which few can be made at once, and the user is waiting for it.

## Options

None but the last was built, so there are no numbers to compare.

- **Shrink after the search.** Nothing is visible until the end, and the last phase leaves most of a
  large machine idle.
- **A searching thread turns into a shrinker.** No core is wasted, but a shrink of 30 core-seconds
  takes 30 seconds, nearly as long as the whole default hunt.
- **Set cores aside for each shrink.** They idle whenever the shrinker is on a serial step.
- **A permit for each run, with shrinkers first in the queue.** A shrinker gets cores as fast as seeds
  finish, and the search takes back any that it cannot use. The same wrapper around the shrinker's
  runs charges their CPU time as it is spent, and ends them on Ctrl-C. This is what we have.

The first seed to fail in each way is always shrunk. More are shrunk, to split groups, only while
shrinking has had under 15% of the CPU time. We guessed that one shrink would cost about as much as
the last, and in a short hunt that is poor: with a planted chainkv bug that fails every seed, a
12-second hunt on 6 cores spent 57 of its 90 core-seconds shrinking, and ended after 19 s. In a long
one it did not bind at all: the flood in `campaign-record.md` ran out of unusual seeds at 1.6%.

## Counting CPU time

The number that matters is core-seconds to find a bug, so it must not flatter. Runs report their own
CPU time, which is what `--budget` can see while the hunt goes on. That leaves out the driver and
whatever a process spends after its last answer. So when the processes have ended, the campaign is
charged the kernel's total for the driver and its children. Against `wait4` from outside:

| Hunt | `cpu_seconds` | The kernel |
|---|---|---|
| 5,000 passing testbed seeds | 7.53 | 7.56 |
| The flood | 413.44 | 413.52 |
| `--budget 10`, three seeds in four failing | 11.10 | 11.14 |

The third shows the price: what runs do not report is learnt too late for the budget, and shrinks
under way are finished. A killed hunt never learns that part, and so undercounts.

Seeds in flight count against the budget at the mean price. Otherwise 32 cores would overshoot any
budget by 32 seeds, about 40 core-seconds.

## `--first`

Other seeds are in flight when the first fails, and some may fail in other ways. Dropping them would
give exactly one finding, but would throw away a failure that had been seen. They are kept, unshrunk,
and listed after the shrunk one.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

Results are saved five times a second. After Ctrl-C, `kill -9` or a power cut, `hunt --resume` continues, and counts each seed once.
A build's process that is killed from outside, or stopped for five seconds, is replaced, and its run is made again.

| Option | Meaning |
|---|---|
| `--seeds A..B` | Check exactly these reference seeds. With `--guided`, also make 200 short runs for each. |
| `--budget CORE_SECONDS`, `--seconds N` | Stop after this much CPU time, or wall time, not counting the rechecks of earlier findings. Runs in progress are finished. A local search uses at most one job for each half second of its budget. Shrinking comes first in the second half, and stops at the limit; `reprise shrink` goes on from there. On a farm, a search that has found a bug leaves up to half of the budget for it. The default 40 s bound only the search. |
