# Ready-made clients for HTTP and SQL

The search cannot steer a client program: it cannot read through a deposed leader, or ask a restarted node for the write that it has just lost. An earlier trial found a bug of etcd
four times in 390 core-seconds with clients that it could steer, and once in 500 without. Reading back after restarts brought that to a median of 17. Only Redis had such clients.

| Question | Options | Chosen |
|---|---|---|
| Which operations and checks? | Templates for every verb of the histories would need a second load generator, which the search does not know. | The kit's clients of registers, which every specialist already steers. Transactions still need a program. |
| A connection for each request? | PostgreSQL forks for each. The requests that time out during a pause would all be accepted afterwards, and the simulator has room for 127 processes. | SQL keeps up to four idle sessions for each node. A node that has left 16 logins unanswered gets four more a second. |
| How to log in? | A library's handshake needs a state machine for each protocol, with a random nonce. | The login and the first query are sent at once, so the server must ask for no password. |
| What does a failed swap return? | The model wants the value that it found, which few servers give. | It counts as refused. A swap that fails wrongly is therefore not found. |
| How is a wrong template told from a bug? | A wrong pointer makes each read a missing key, which looks like a lost write. | The trial run uses every template on two keys, and each must work once. |

The trial at first took its mix of operations from a seed. That left swaps out, so a wrong `swap.result` was accepted, and would have blamed the server.

## Reading back
When a node boots, the clients read through it the eight keys that were last written before it went down, and the two newest. They ask one at a time, every 50 ms until it answers.
At first they asked only when some other event came, so a plan that had been shrunk to no load never did. They now have a timer.

## Results
Each is a default hunt of up to 120 core-seconds, on a busy machine with 32 cores. No description has a program of ours.

| System | As it is | With a planted setting | Found after, in core-seconds |
|---|---|---|---|
| etcd 3.4 over HTTP | 4 of 4 pass | Serializable reads | 38, 45, 59 |
| PostgreSQL 15 | 5 of 5 pass | No synchronous commit | 18, 20, 33 |
| MariaDB 10.11 | 3 of 4 have a finding | No flush at a commit | 20, 24, 31 |

MariaDB's findings were `stale read` and `sh does not stop`. We traced one of the first: during a disk stall a read saw a write that had not been acknowledged, and a crash undid it.
So a commit is visible before it is durable. In a run with the second, the server was asked to stop while it started. Its main thread then waited for ever in `init_slave`, and its manager thread for work.
That looks like a hang of its own. Neither was reproduced on real Linux.

The gain of reading back was not measured by itself on a real system.
