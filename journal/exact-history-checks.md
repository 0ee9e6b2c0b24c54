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
That was [mended later](#the-ledger-with-few-accounts).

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

## The ledger, with few accounts

The usual bank test has few accounts and small amounts, and had become `unsupported`. The limit on late transfers held for the whole history. Once one place needed two,
every wrong turn elsewhere could try all pairs of lost transfers, and could use up the ones that came later.

The trials have 3,000 calls, 2, 4, 5 or 8 accounts, and amounts up to 1, 5, 100 or 100,000. One request and one reply in fifty are lost, and nothing is retried.

| Change | Sessions | Gave up | CPU seconds in all |
|---|--:|--:|--:|
| None | 10 | 3 of 48 | 13.8 |
| **Allow one more late transfer only where the last 128 events have no order; double that span each time** | 10 | 0 of 48 | 1.4 |
| The same | 24 | 5 of 16 | 27.9 |
| That, and of equal transfers try only the one that must end first | 24 | 4 of 16 | 24.3 |
| That first change, and leave barred transfers out of each read's subset sum | 24 | 1 of 16 | 7.3 |
| **All three** | 24 | 1 of 16 | 6.8 |
| All three, with a span of 32 | 24 | 2 of 16 | 15.3 |
| All three, late after 3 reads and not 8 | 24 | 0 of 16 | 8.4 |
| All three, also allowing one more after 500 steps an event | 24 | 9 of 16 | 55.0 |

The last was our best guess, and the worst: it spends lost transfers that were not needed. Three reads made wide amounts up to 27 times dearer.

On new seeds the chosen search gave up on 0 of 480 histories of 10 sessions, at 20 ms each. It still did on 10 of 48 with 24 sessions, on 2 of 120 with 5 sessions and a tenth lost each way,
and on 3 of 16 with 50 sessions and no loss, all with amounts up to 5. We kept `unsupported` for those: passing on bounds would also pass a real anomaly whose proof is too dear.

We also ran the other checks on correct models with repeated keys, 30 sessions and a fifteenth of calls lost each way. None of 7,560 histories of transactions or 1,000 of watches gave an alarm, gave up or panicked.
