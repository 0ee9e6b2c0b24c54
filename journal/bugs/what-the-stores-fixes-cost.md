# What the store's fixes cost

38dd6d1f against d4c71fe4, which has the fixes of quorums, damage, pipelines, reads and space. They ran in turn, three times each, on an otherwise idle machine of 32 cores:

    chainkv cluster --dir DIRECTORY --port 7400
    redis-benchmark -p 7400 -c 50 -P 16 -r 1000000 -d 100 -n 2000000 -t set,get

| | 38dd6d1f | d4c71fe4 |
|---|---|---|
| `SET`, thousands a second | 142, 182, 174 | 169, 171, 162 |
| Its p99, ms | 17.8, 12.1, 14.0 | 13.6, 12.1, 17.1 |
| `GET`, thousands a second | 155, 178, 169 | 171, 173, 174 |
| Its p99, ms | 12.3, 9.7, 10.0 | 11.0, 10.4, 10.6 |

The median of `SET` is 3% lower, which is within the old range. Uniform keys are the worst case for [the order of unsaved keys](chain-3-scans-drop-the-tail.md), since nearly every write adds one.
The fixes were not timed one by one, nor with uneven traffic, and replies were not checked.
