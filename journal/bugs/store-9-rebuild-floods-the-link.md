# STORE-9, protocol-7: a rebuild flooded a narrow link with duplicates

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

At 10 Mbit/s an empty node had copied 18 of 60 MB after 103 s, and had been sent 120 MB.

## Cause

It repeated its request at every tick, and each repeat was answered with a whole chunk. A chunk that took over 3 s also made it give up its source.

## Fix

The sender leaves out an answer while the same one is on its way (`links.rs`). The receiver waits twice as long as the last chunk took before it asks again, which also helps a backup,
and links whose queue is outside the host. It keeps a source whose heartbeats show a busy link to it.

## Test

`narrow_links::a_rebuild_over_a_narrow_link_is_sent_each_chunk_once`, for a log, a snapshot, and chunks of 8 MiB. In the audit's scripts, 20 MB took 21 MB and 19 s at 10 Mbit/s,
and 40 MB took 40 MB and 21 s at 16 Mbit/s.

## Cost

After a slow chunk, a lost request is repeated after up to 2 s, where it was a quarter of one.

**Review.** A rebuild of 10 MB over 4 Mbit/s, with a kill part-way, was sent 11.9 MB.
