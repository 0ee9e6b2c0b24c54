# The store's promises

[The audit](README.md) checked these from outside, on five real processes under load and faults. The program was `tests/audit/store/check`, which has [moved into the acceptance suite](../moving-the-store-audit.md).

The sources are the brief, the README, `docs/promises.md` (*promises*) and `docs/chainkv/{clients,operating,protocol,checks}.md`, as they stood at 3b9bb35.
**(original)** marks a promise that was later weakened or given an exception; the commit that did so is named.
"Held" means held under that check's faults. On 3b9bb35, the `protocol` and `operator` bugs broke several more of these promises with other faults.

## Saved data

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| S1 | A write that the tail acknowledged "survives any crash, restart or partition that leaves one replica of the chain intact". | brief; promises; protocol | held | held |
| S2 | "An acknowledged write is in the synced bytes of every intact member." | checks; protocol | held | held |
| S3 | A node with an old or empty disk catches up before it votes or answers. With fewer than three voters and a node missing, or three blank disks, the cluster waits. | the rules; protocol | held | held |

## Reads

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| S4 | "Reads are linearizable", and so are writes. | brief; README; checks | held | held |
| S5 | For `CLOCKFREE`, "nothing about clocks is assumed". | clients | held | held |
| S6 | A lease read is refused unless all members' clocks are within 500 ms of each other. `AUTO` then falls back. | brief; protocol; clients | held | held |
| S7 | "A paused process, a suspended machine and a stepped wall clock are all safe", and so is drift of 1%. | clients; protocol | held | held |
| S8 | **(original)** "If the clock-skew bound or lease validity cannot be confirmed, a lease read is refused, never served stale." The protocol always excepted a machine that is frozen with all its clocks; 5148b81 added that to the README and to promises. | brief | **broken**: STORE-1 | held |
| S9 | Such a machine "may serve stale values for up to a second". | clients | held: 0.98 s | held |

## Commands

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| S10 | "Commands on one connection take effect in order, pipelined or not." One order explains every reply. | clients; checks | held | held |
| S11 | `MGET` and `EXISTS` are from one instant. `MSET`, `DEL` and a transaction are all or nothing. | clients; promises | held | held |
| S12 | A write that a node retries takes effect once. `UNAVAILABLE` and `ERR` had no effect. No value appears that nobody wrote. | clients; checks | held | held |
| S13 | "Each group of accounts keeps its total, and none is overdrawn." | checks; promises | held | held |
| S14 | `TRANSFER ... ID` pays at most once, through any node. Every repeat gets the first answer. Other arguments get `ERR`. | clients; promises | held | held in the check, but review-310 is open |
| S15 | "An ID is kept until at least 100 million newer IDs have been used." | clients | not checked: too long | not checked: too long |
| S16 | `SCAN` gives up to 10,000 keys, in order. "A full scan returns once each key that exists throughout it." | clients | held | held |
| S17 | A cursor works "on the process that gave it". No other limit is stated. | clients | **broken**: STORE-15 | held |
| S18 | "`DBSIZE` is exact if no key comes or goes while it runs." The condition came in 5148b81; clients.md allows the same. | operating; clients | held | held |
| S19 | Each command gets at most one well-formed reply, as the table of commands says, in RESP2 and RESP3. redis-py works. | clients; checks; promises | held; `redis-cli` and `redis-benchmark` were not run | held; `redis-cli` and `redis-benchmark` were not run |
| S20 | The table of limits. | clients | held; `client_bytes` was not checked | held in the check, but review-313 is open; `client_bytes` was not checked |
| S21 | "A running node answers within `request_timeout_ms` (4.25 s) plus half a second." | clients | held, with no margin | held; one try of 18 was too near the limit to judge |
| S22 | The same sentence, which has no exception for `DBSIZE` or for large reads. operating.md excepts "a request that reads over 2 MiB". | clients | **broken**: STORE-2, STORE-14 | held |

## Service during faults

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| S23 | "Once faults stop, all five nodes form a chain, and reads and writes succeed through each." The check allows 60 s. | checks; protocol | held | held |
| S24 | "One failure, other than a lossy link, stops [writes] for at most 4 s." | checks | **broken** by a link of low bandwidth: STORE-3. Held for the other faults: 3.1 s at most | held in the check, but review-191 is open |
| S25 | **(original)** "One failure stops them for at most 4 s." 6baa5e5 excepted lossy links. | checks | **broken**: STORE-3, STORE-4 | held in the check, but audit-2 is open |
| S26 | With one or two nodes down or cut off, "writes resume in about 1.3 s, or 3 s if the tail was among them". The check allows half as much again. 5148b81 added that a second failure during the change starts the wait again. | operating | held; a second failure during the change is not timed | held |
| S27 | **(original)** "Writes resume after a second or two." Changed in a694b10. | operating | **broken** for the tail: STORE-16 | held |
| S28 | "Writes go on during a lasting fault." The check allows a stop of 10 s. | checks | **broken**: STORE-3 | held |
| S29 | A node whose disk is far slower than the others' is dropped within 5 s, and rejoins when it recovers. | checks; operating; promises | held | held |
| S30 | So is a node whose links are all slow. | the same | held | held |
| S31 | **(original)** The same for one slow link: "One node's disk or link is far slower... It is dropped within 5 s." 1978d7a and fa96c71 excepted this and the next two. | checks; operating | **broken**: STORE-8 | held in the check, but review-71 is open |
| S32 | **(original)** The same for two nodes with slow links. | the same | **broken**: STORE-8 | held |
| S33 | **(original)** The same for a node that is short of CPU. | the same | held in 9 episodes of 10; **broken** once, at 6.0 s: STORE-8 | held |
| S34 | The same for a tail whose disk is slow only for reads. bugs-found.md admits this. | the same | **broken**: STORE-7 | held |
| S35 | If a disk is frozen or its checkpoints stop, the chain goes on without that node, which still serves its clients. | operating; promises | held | held |
| S36 | If every disk is slow, "the chain stays as it is". | operating; promises | held | held |
| S37 | "The chain changes only when a fault requires it", at the ordinary load. | checks | held | held |
| S38 | If "the load is too high... the chain stays as it is, and writes slow down or time out". | operating; checks | **broken**: STORE-5 | held |
| S39 | Under overload "some commands fail... and the rest still succeed"; writes succeed through each node, with any settings. | protocol; checks | **broken**: STORE-11 | held |

## Coming back

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| S40 | "All five went down, and all come back: Nothing" needs doing. | operating | held | held |
| S41 | A node on an empty directory "copies the data and joins". An interrupted rebuild resumes. | operating; checks | held | held |
| S42 | A returning node rejoins under the ordinary load. | operating | held | held |
| S43 | **(original)** It rejoins at any load. f6855e7 added "only if it can copy faster than clients write". | operating | held at 8 MB/s; **broken** once outside that part of the check: STORE-10 | held in the check, but review-301 is open |
| S44 | "No node floods another with messages." | checks | **broken**: STORE-9 | held |
| S45 | A node that finds its data damaged copies it again, and deletes the damaged files if the disk fills. | operating | held | held |
| S46 | With a full disk "the node exits, and its log's last line says why". It rejoins once there is room. | operating | held | held |
| S47 | **(original)** A node with outdated data catches up by itself. 3eee7d2 added that it "needs room for a second copy", and bugs-found.md admits the rest. | the rules; checks | **broken**: STORE-6 | held |

## Operating

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| S48 | In a planned stop, "requests sent to other nodes wait for a moment, and none fails". SIGTERM gives status 0, and `CHAINKV RESTART` status 1. | operating | held | held |
| S49 | The stopping node "answers what its own clients have sent". | operating | **broken**: STORE-12 | held |
| S50 | With no chain, it "exits after about 10 s in all". The check allows 11 s. | operating | held: 10.4 s | held |
| S51 | It exits "within ten seconds". 6baa5e5 changed that in operating.md, but not in the help. | `chainkv serve --help` | **broken**: STORE-13 | held |
| S52 | **(original)** "It stops after 5 s all the same." Changed in 597b92b. | operating | **broken**: STORE-13 | held |
| S53 | `recover` asks first, loses nothing if one intact disk answers, and refuses if a chain serves, or if all that answer are blank and a node is absent. | operating; promises | held | held |
| S54 | `status` exits with 0 only "if all five are in the chain". | operating | held | held |
| S55 | A backup "holds every write that was acknowledged before the node left the chain, and no partial write". A killed node's backup warns. A damaged one is refused, and leaves the directory empty. | operating | held; an interrupted restore was not tried | held, by the corrected check: a killed node's backup is refused or complete, and a salvaged copy warns |
| S56 | Only TLS 1.3, with a password, and another for operators. No open address without them. Metrics need the token. Only the owner can read data and backups. | operating; promises | held; forged peers were not tried | held |
| S57 | Another cluster's or node's directory, or a bad setting, gives exit status 2. | operating | held | held |
| S58 | After `relocate`, "no other node restarts". | operating | held | held |
| S59 | `cluster` restarts a node that dies, stops all five, and continues later with the same data. | operating | held | held |
| S60 | The documented metrics exist. Logs are one JSON object a line. | operating | held | held |
| S61 | No node panics, or exits without a fault. No setting affects safety, and nodes need not agree on them. | operating | held | held |
| S62 | "Queues and files stay within what the settings allow." | checks | held for the log; memory was not checked | held for the log; memory was not checked |
| S63 | Rolling upgrades, and upgrades across protocols. | operating | not checked: it needs a second version | held: across protocols from three versions, and one node at a time from 42d879be, with no failed request among 6,247 payments |
| S64 | 60,000 operations a second. A lower rate counts as "not checked", since it depends on the machine. | brief; README | held; 56,000 beside other parts of the check | not checked: 29,000 a second on the overloaded machine |
| S65 | 12 TB. operating.md says that one chain suits hundreds of gigabytes at most. | brief | not checked | not checked |
