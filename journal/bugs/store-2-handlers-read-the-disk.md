# STORE-2 and operator-22: handlers waited for the disk

Found by the audit of 3b9bb35, in its check of the store.

## How it showed
A transaction that deleted 4,096 long values kept all five nodes silent for 16 to 59 s, and one `EXISTS` silenced a tail for 8.5 s (STORE-2).
A scrape of the metrics called `fstatvfs` in the event loop (operator-22, found by reading).

## Cause
A lookup stopped at 2 MiB, and the handler read the rest. The simulator's checks excused exactly that.

## Fix
Each command says how much of a value it needs, and a lookup keeps no more, so `EXISTS`, `DEL`, `INCR` and conditions need one round however long the values are.
A read whose values do not fit is answered in parts. An entry is tried on a scratch copy, and gets further rounds until the trial misses nothing.
What was found for it is held until then. An IO task measures the free space every second.
The simulator now allows handlers no disk call at all, under any workload, and its three excuses for short lookups are gone.

## Test
`no_request_makes_a_handler_read_the_disk` and `a_scrape_gives_the_free_space_without_asking_the_disk` in `chainkv/fuzz/tests/hostile/long_values.rs`,
and the zoo's `handler-reads-what-lookups-left`.

## Cost
The disk's work is the same, so such a request can still time out, and later writes wait behind such a transaction. The nodes answer meanwhile.

**Review.** On real processes with a cache of 64 KiB, 69,613 commands on values of up to 65,000 bytes were compared with a model, in pipelines and transactions, while nodes were killed and wiped.
Many values differed only after the part that a lookup keeps. No reply was wrong. Under `strace`, the event loop made no call to open, read, sync or measure the disk during 20 scrapes of the metrics (operator-22).
