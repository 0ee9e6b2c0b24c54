# A coordinator that computes is not frozen

## Problem

On a busy machine, two tests with large transactions got "connection closed" from PostgreSQL. The farm asks the server to end a transaction that is idle for 3 s, so that a frozen coordinator loses the lock.

To confirm it, each test was pinned to one core at `nice 19` beside busy loops, with its server left alone. Beside two loops both passed. Beside eight, at about 0.2% of a core, both failed,
and the server's log said "terminating connection due to idle-in-transaction timeout".

## Options

| Option | Why not |
|---|---|
| A longer limit | Every frozen coordinator would stall the farm for that long, and some load would still pass it. |
| Compute outside transactions | Right for scale, but deciding is what a transaction is for, and any step can be slow on a slow machine. |
| Ping from another thread, always | A thread that is stuck on a disk would hold the lock for ever, and a test forbids that. |
| **Ping while the kernel says that the transaction's thread is runnable** | Chosen, for up to a minute between statements. |

Readers hold no lock, so their limit is now 60 s.

## Result

A transaction that computes for 5 s commits, and one that blocks still loses the lock after 3 s.

At 0.2% of a core, the same tests got further (about 120 s and 150 s, against 20 s and 45 s) but still failed. There one time slice is followed by a wait of seconds, for the pinging thread too, so the process is as good as frozen.
Not sleeping after a slow ping did not change that. A real coordinator repeats the transaction.
