# A node that never drew level

Once transactions had been added to the audit's clients, its short run failed: no chain of five
within three minutes. It was not run again until the cause was known.

The missing node had installed a snapshot in 56 ms, and then checkpointed as often as the others
for three minutes, about 150 entries behind. Its checkpoints all fell on multiples of 250 ms, so it
was copying in a burst at each tick, and resting in between.

It rested because it chose its source by heartbeats, which are up to half a second old. Once it had
passed the highest rank in any of them nobody seemed to be ahead, though the source's last answer
had said that there was more. A node counts as level when a chunk reaches the source's end. So if
more than a chunk was written between the freshest heartbeat and its own tick, it never was. Ticks
keep their phase, so bad luck lasted as long as the load.

The audit's chunks were 5 KB. The default is 1 MiB, which a few megabytes a second of writes can
fill in that time; that is reasoning, and was not measured.

| Restarts under load that had not rejoined after 12 s | Before | After |
|---|--:|--:|
| Chunks of 512 bytes, 2,000 writes a second | 7 of 8 | 0 of 8 |
| Chunks of 5 KB, 10,000 writes a second | 2 of 4 | 0 of 4 |

Those runs kept their data in memory. A first try on a busy disk did not show it in four restarts,
perhaps because any pause in the writes lets the node through.

The fix, `d17a075`, believes the source's last answer as well as heartbeats.

## Why no seed showed it

A first regression plan passed without the fix, under 16 lucks. Its count of operations told why: the
workload ends where the calm begins, so `liveness` asks a node to rejoin an idle store. A story in
`chainkv/sim/tests/checks/stories.rs` now requires it to rejoin before that, and was seen to fail
without the fix. Hunts still cannot find a bug of this kind. That would take
load during the calm, and a rule for how much a store with slow disks must keep up with.
