# audit-2: a lossy tail stopped writes for 4.2 s (open)

## How it showed
The store's check broke S25 on c827c2f3, with seed 808946985, in one episode of ten. The tail lost 40% of its incoming packets, and writes stopped for 4.23 s; the limit is 4 s. Nothing was lost.

## Cause
By the logs, nobody dropped the tail for 2.75 s. It then proposed a chain itself and sealed the four sound nodes, needed 1.2 s for its quorum, and stepped aside. This is what is left of STORE-4.

## Fix
None has been tried.

## Test
`tests/audit/run audit-2`, which is expected to fail now and then.

## Cost
None.
