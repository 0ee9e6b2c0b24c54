# Making the history checks exact

## The problem

Brute force showed that up to 4% of small illegal histories passed, in four cases ([the figures](history-checks.md#agreement-with-brute-force)).

| Case | Missed, of 4,000 histories | Fix | Now |
|---|--:|---|--:|
| Blind writes, three levels | 16, 21, 44 | A search for the order of writes | 0 |
| Unread appends, snapshot isolation | 6 | The same | 0 |
| A ledger with three reads | 46 | A search for a linearization | 0 |
| Watches | 5 | Two more graphs, and no search | 0 |

One run with 40,000 seeds, and six transactions in place of five, also had no miss and no false alarm.

## The order of writes

A SAT library was considered and not tried. Acyclicity needs a cubic encoding or a theory solver, and there are quadratically many pairs of writes.
We keep one topological order, and decide only the pairs that clash in it.

| Version | Gave up, of 150 correct histories of 3,000 calls | `examples/speed.rs` |
|---|--:|---|
| Pass over all keys until nothing clashes | 5 | Stopped unfinished |
| Recheck only what moved, and first assume that writers commit in real time | 0 | Below |

The two changes were not measured apart. If the assumption leaves no order, the search runs again without it, so it never causes an alarm.

## The ledger

Transfers take effect as late as they can, with stubborn sets, a subset sum for each open read, and a memory of dead ends.
The trial histories have ten sessions and 3,000 calls, of which 4% never return and none is retried.

| Version | Gave up |
|---|---|
| Any transfer in doubt may be tried anywhere | 3 of 9, one with amounts up to 100,000. Each wrong turn tried all subsets of the lost transfers. |
| Few late transfers between two reads at first, and then more | 3 of 27, though lost requests now also arrived late. All three had 4 accounts and amounts up to 5 or 100. |
| The same, with 2.5 times the bound | The same three, after 3 s each. |

With 24 sessions, 8 accounts and amounts up to 5, it gave up too. Such histories used to pass on bounds alone, and are now `unsupported`, with the advice to retry and to vary the amounts.
The committed test has 8 and 40 accounts.

A read that shows a transfer, but not one that ended before that began, used to pass. It now fails unless `stale_reads` is set, so the comparison of single balances runs under that.

## Speed

CPU seconds of the check alone, from one run each on a crowded machine. Unchanged checks differed by up to 1.6 times. Recording adds 0.1 to 0.4 s, and 1 to 4 s.

| Check | 100,000, before | After | A million, before | After |
|---|--:|--:|--:|--:|
| Lists, snapshot isolation | 0.29 | 0.27 | 4.8 | 5.6 |
| Lists, strict | 0.30 | 0.31 | 5.4 | 4.6 |
| Registers, snapshot isolation | 0.26 | 0.27 | 3.3 | 5.7 |
| Registers, strict | 0.34 | 0.53 | 5.0 | 7.6 |
| Ledger | 0.06 | 0.12 | 0.7 | 1.6 |

The example has no watches, so their graphs were not timed.
