# A snapshot that follows the checkpoints

A lender used to hold one checkpoint still while a peer copied it, as in `9e92466`. redb then reuses no
page. Rebuilding one node of 3 GiB, at 60,000 operations a second, grew the lender's file from 4,552
to 6,741 MiB, on a disk of 8 GiB. The file never shrinks, and the growth is in proportion to the time.
The simulator had missed it: its copies last a moment, and nothing looked at a file's size.

| Option | Why, or why not |
|---|---|
| Copy faster | It already took only 47 s, and more data would undo any gain. |
| Read from whichever checkpoint is newest, and replay the log over the mixture | INCR and TRANSFER cannot be replayed on keys that may already include them. |
| Move to each new checkpoint, and send again what it changed among the keys already sent | Chosen. Those changes are in memory anyway. |

| One rebuild under load | Fixed checkpoint | Moving |
|---|--:|--:|
| Copying | 47 s | 66 s |
| Replaying the log afterwards | 17 s | 0.7 s |
| The lender's file grew by | 2,189 MiB | nothing |

The price is state. Chunks are now numbered within a loan, where they used to be named by their first
key, and a loan holds up to three checkpoints' changes. A peer that falls further behind is served from
a fixed checkpoint, as before. Ending its loan would have let one burst of writes undo a long copy.

`chainkv/sim/tests/checks/space.rs` now watches the lender's file through a slow rebuild. It stays at
598,016 bytes, and reaches 2,564,096 if the loan is made to stay. Our first version of that test could
not tell the two apart, because the copy was over too soon. It is a story and not a check on every seed,
since the fallback makes growth legal.

A node that changes source still begins its copy again. That cost over a minute when four nodes were
rebuilt from the fifth.
