# What a hunt writes down, and when

## The problem

A killed hunt must resume with no result lost or repeated. That includes the statistics: a median or
a probe count that covers other seeds than those on record is a wrong answer that nobody would
notice. And one bug may fail 50,000 seeds, which must not slow the hunt or fill the disk.

## Options

**When to commit.** One transaction for each seed is the simplest, but makes every core wait for a
sync. We did not build it. Instead the threads that run seeds add to a batch in memory, and one
thread commits that five times a second: ranges, failures and statistics together. A kill wastes the
last fifth of a second, and those seeds are run again. The transaction refuses the whole batch if any
of its seeds is on record, so "at most once" does not rest on the scheduler being right.

**Passes.** The design said "passes as ranges". In a flood those are not compact: the campaign below
would have needed 13,108 ranges of passes. We store the ranges of *checked* seeds, and a pass is a
checked seed with no failure row. That campaign has one range.

**Medians.** Keeping each seed's stats is exact, but costs a row for every pass. A histogram library
gives a blob that has to be read, merged and rewritten at each commit. We count seeds by value, cut
to three significant digits, in rows that are only ever added to. These merge in any order and in any
SQL database, which a farm will need. Cutting, and not rounding, means that a median of 29,999 can
never be shown as the required 30,000. Neither alternative was built or measured.

**Findings** are derived from failures and shrunk samples, and groups split and merge, so they are
rewritten whole, with their seeds in a blob. That costs time in proportion to the flood, so it is
paced to a hundredth of one core.

## Measured

The testbed with two bugs, 68,000 seeds on 6 cores of a busy machine; 50,404 failed, and 127 were
shrunk.

| | |
|---|---|
| Database | 2.09 MB, or 42 bytes a failing seed; the failure rows alone are 28 |
| The recording thread, grouping included | 2.4 s of CPU, or 35 µs a seed |
| The whole driver | 86 s of CPU, or 1.3 ms a seed; 25 MB resident |
| The whole driver, when every seed passes (5,000 seeds) | 0.33 ms a seed |
| `seeds`, listing them all | 0.06 s |

A chainkv seed cost 1.2 s on the same machine, so the driver is about a thousandth of a flood's cost.
We had expected the database to be the driver's main cost. It is 3% of it. The rest is spent on the
threads that talk to builds, and is four times higher in the flood, where each failure starts a fresh
process.

When writes to the database were made to fail in mid-hunt, by a limit on file size, the hunt ended
with status 2. Resumed, it gave the same 4,445 failing seeds as an undisturbed one. A test does the
same with three `kill -9`s, and compares the statistics as well.

## Known weakness

A driver that is frozen in the middle of a commit holds SQLite's write lock. Readers are not affected.
Other hunts in that directory wait two minutes, and then stop, resumably.
