# audit-2: a lossy tail stopped writes for 4.2 s (open)

Found by the repeated audit.

## How it showed
The store's check broke S25 on c827c2f3, with seed 808946985, in one episode of ten. The tail lost 40% of its incoming packets, and writes stopped for 4.23 s; the limit is 4 s. Nothing was lost. On 7f09209b, STORE-4's reproduction measured 4.27 s in one episode of 14.

## Cause
By the logs, nobody dropped the tail for 2.75 s. It then proposed a chain itself and sealed the four sound nodes, needed 1.2 s for its quorum, and stepped aside. This is what is left of STORE-4.

## Fix
One was tried, and not kept. A member waited 750 ms longer before it proposed to drop a silent peer that two others still heard.

| | Without | With |
|---|--:|--:|
| Proposals by the lossy tail, in 21 episodes on real processes | 2 | 0 |
| Mean stop in those episodes | 2.16 s | 2.10 s |
| Longest stop | 3.39 s | 3.79 s |
| Mean stop after a plain crash, in 60 scripted runs | 1.20 s | 1.39 s |

The real runs were on a busy machine, without it at ce461466 and with it at 2bd33ca0. So the tail's proposal is not the only cause. A tail whose heartbeats still get through is dropped only once the chain has stalled,
which took up to 2.75 s, and its lease may then have to be waited out for up to 1.6 s. Those two can pass 4 s with no proposal wasted.
Neither was shortened. The first allows for queues on full links, so that load does not change the chain. The second could overlap with the stall only if reads stopped whenever writes are slow.

## Test
`tests/audit/run audit-2`, which is expected to fail now and then.

## Cost
None.
