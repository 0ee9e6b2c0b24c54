# Checking more than linearizability

## The problem

A printed history could hold only reads, writes and swaps, and had to be linearizable. Trials of thirteen real systems showed the cost. Valkey's allowed loss at
a failover was reported as a `stale read`, RabbitMQ's client had to check its queue by itself, and no transaction could both read and write. Seven of the thirteen bugs on etcd's own list are in watches.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the checks run | A crate of our own, with petgraph for components. | Elle needs a JVM beside every run, so a verdict would depend on the machine. |
| How transactions are judged | Cycles of Adya's dependencies. Snapshot isolation is "no cycle without two adjacent read-write edges", found in a graph where each node has a twin. | The search for a linearization leans on real time, which the weaker levels lack. |
| Relations that join all to all, such as real time | Junction nodes, which keep the graph linear. A cycle needs two ordinary nodes, so no builder has to exclude paths from a node to itself. | Direct edges are quadratic. |
| The interface for Rust systems | The same lines of text. | A typed one would be a second grammar, with its own errors and its own evidence. |
| Writes that may be lost | A call near a fault counts as unanswered. That is one rule for every check, and covers reads that saw a lost write. | Marking only writes needs a rule in each check for who may have seen them. The price is that calls inside the window are hardly checked. |
| When an item is lost | The user states `converge_within`. | Any default is a false alarm for a broker that redelivers more slowly. |
| No final read | The calm is lengthened, and then the run is `unsupported`. | Giving up at once would leave short runs and shrunk plans without verdicts. |
| A ledger's balances | An exact subset sum for each balance, up to 12 transfers in doubt, and bounds beyond that. | Bounds alone miss a small repeat beside one large transfer in doubt. |

The alternatives were reasoned about, and not built.

## Agreement with brute force

Each row is 4,000 seeded histories for each set of promises. The searches execute the calls in every order, and share no code with the checks. No false alarm remains.

| History | Illegal | Missed |
|---|--:|--:|
| Lists with a final read, four levels | | 0 |
| Lists without one, from read committed to strict | 677, 975, 1,080, 1,486 | 0, 6, 0, 0 |
| Registers that are read before each write | 1,407, 2,530, 2,595, 2,790 | 0 |
| Registers with blind writes | 436, 581, 673, 1,091 | 0, 16, 21, 44 |
| Weak registers and sets, 5 sets of promises each | | 0 |
| Queues, and logs read from the start, 16 sets each | | 0 |
| Watches, ordered and at least once | 1,216 | 5 |
| One balance | 1,851 | 0 |
| A ledger with three reads, against linearizability | 3,204 | 46 |

Wrong guesses that the comparison showed:

- Lists were thought to be exact at every level. Under snapshot isolation, two appends that nobody read must be in some order, and each order can close a different cycle.
- A reader whose `watch` had failed was taken to start at the beginning of the log. That was a false alarm.
- A watch that was empty at first and then replayed old items was blamed for the items after them. That was a false alarm too.
- Monotonic reads alone do not forbid reading a session's second write and then its first, since the first may have won.

## On a real database

PostgreSQL 15 ran natively, with six connections and 1,800 transactions for each row. One reply in twenty was left out, as an unknown outcome.

| Its level | Lists | Blind writes |
|---|---|---|
| `READ COMMITTED` | Passes that level; `lost update` above it | The same |
| `REPEATABLE READ` | Passes snapshot isolation; `write skew` of two transactions above it | Fails only the strict level |
| `SERIALIZABLE` | Passes all | Passes all |

At first, `READ COMMITTED` showed only `non-repeatable read`, since a history gets one anomaly for each property and that one was looked for earlier. Lost updates now come first.

## Speed

CPU seconds to parse, record and check, from two runs of `examples/speed.rs` in `reprise/history`. The machine had 32 cores and a load of 70 to 240, so
treat a ratio under 1.5 as noise. A transaction has 2.5 steps on average.

| Check | 100,000 calls | A million |
|---|--:|--:|
| Lists, read committed | 1.06, 0.66 | 10.5, 10.3 |
| Lists, snapshot isolation | 0.70, 1.00 | 10.2, 12.0 |
| Lists, serializable | 0.64, 0.60 | 10.1, 11.2 |
| Lists, strict | 0.97, 0.99 | 13.3, 11.9 |
| Registers, snapshot isolation | 0.50, 0.63 | 9.1, 8.1 |
| Registers, strict | 0.69, 0.84 | 13.0, 11.0 |
| Weak registers | 0.60, 0.31 | 7.7, 7.2 |
| Sets | 0.39, 0.36 | 5.2, 5.3 |
| Queues | 0.14, 0.10 | 2.0, 1.8 |
| Logs | 0.23, 0.31 | 6.5, 4.9 |
| Ledger | 0.33, 0.18 | 3.2, 3.2 |

The aim was under a second, and about ten times that for a million. The checks alone took at most 0.57 s and 8.8 s. With parsing, lists are at the limit, and once over it.
A million calls cost 10 to 28 times as much as 100,000, probably because the tables leave the cache. A profile of lists is flat: 14% to number words, 9% to split lines, and 8% to resolve reads.
Reads of a list are compared as text, so each appended value is looked up only once. No other speed work was done.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

Recording and checking 100,000 calls takes 0.1 to 1.1 s of CPU on a busy x86-64 machine, and a million 2 to 13 s: `cargo run --release -p reprise-history --example speed`.
