# A loan filled its lender's disk, and the lender exited

Found once [an exit on a small disk](two-excuses-were-too-wide.md) was no longer excused whatever the disk held.

## How it showed
With two nodes out, a member lent a snapshot and exited with a full disk, though its data took half of it. Service stopped until a fourth node returned.
The plan `full-disk-is-a-third-failure` failed under 4 of 48 lucks.

## Cause
A loan keeps the tables that merges replace. It ends once the free space has halved, but that is measured once a second, and a burst of writes filled the rest sooner.

## Fix
A write that finds the disk full ends every loan of an earlier checkpoint. If it was the log's, the batch is written again and the process stays.

| Loans end when | Lucks that fail |
|---|--:|
| Only the measurement says so | 4 of 48 |
| A checkpoint or a merge finds the disk full | 1 of 100 |
| The log does too | 0 of 200 |

## Cost
The borrower is lent a later checkpoint, and keeps the tables that the two share.
