# Deadlines at the head

## The problem

Three overload bugs were open, and all came from spending a slow chain's time on the wrong request.

- A timeout frees a lane, however slow the chain is. The head logged each new request, and a logged entry must be applied.
  With entries that took 2.5 s, the last checkpoint ended up to 40 s after the load.
- Behind `window_entries = 1`, the head served its queue in order, whatever time a request had left.
- A gateway asked a batch for so much time left that only the client that it had just answered qualified.

## The choice

A request now tells the head how long its gateway will still wait. That is a duration, so no clocks are compared.
The head and the gateways choose by one function, and the head holds back a request that is bound to be late while its lane has an unapplied entry.
[The protocol](../docs/chainkv/protocol.md#writes-protocolreplicationrs) states the rules.

| Plan in `zoo/` | Lucks of 60 that fail with its patch, and without | Confirmed writes with its patch, and without |
|---|--:|--:|
| `abandoned-requests-outlast-the-load`, with its first load of 30 s | 2, 0 | 4, 5 |
| `head-logs-requests-too-late` | 60, 0 | 6, 19 |
| `busy-lane-stays-with-one-client` | 45, 0 | 667, 518 |

The last row is a price. When a write takes 86% of the timeout, a batch that has waited at all may be too late, so sharing the lane
wastes turns. At 54% (`backlog-is-sent-too-late`) nothing is lost: 1,016 writes before, and 1,013 after.

The plan of `cold-read-cut-too-little` had been given a lighter load after it failed on the clean store. The heavy one was recorded in
`32f1898` and `5ef00e7`, and is its plan again, unchanged.

## What failed

- **Two unapplied entries for each lane, with no deadlines.** The log held only about three for each lane to begin with, so this saved 4% of the checkpoints.
  One for each lane would slow every write, because a gateway hears of a commit before the head does.
- **A flag on the request after a timeout,** to hold it until the lane's last entry is applied. The log drained about 3 s sooner than it does now.
  But on slow links the held request timed out in turn, and confirmed writes fell from 656 to 423.
- **Every fourth turn to the client that was served longest ago.** It cost 8% of the writes at 54%, and the busy lane's plan still failed under 6 lucks of 40.
  Limited to batches with three quarters of their time left it worked, but no better than that limit alone, which needs no state.
- **Half of the timeout as the limit** cost 14% of the writes at 54%.

## What is left

The guess that one cause lay behind every failure with `window_entries = 1` was wrong. Two plans from guided search now get a quarter more
writes confirmed, but one still fails under a few lucks in a hundred, and variations of the other fail too. The chain carries two writes a second, and a client that retries
only after a pause must be lucky at its gateway and then at the head. Rounding deadlines up to the gateway's tick barely helped (17 lucks of 24 failed, and not 20).
Keeping a lane idle for such a client was not tried. This stays [open](bugs/early-bugs.md#open).

With the window fixed at one entry, guided search failed 5 of 14,364 runs before `5d08d35`, and 1 of 28,526 after. With `slow-links` as it is, 2 of 43,370 failed after.
Both plans from those later hunts have one lane and one key to a request, and both did worse on the old store: 46 and 90 lucks of 100 failed, against 19 and 9 now.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

Under overload, batches wait at the gateway for a lane, and requests wait at the head for room in the log. Each request tells
the head how much time it has left, and both queues follow one rule (`deadlines.rs`): take the oldest that has enough time left, judged by how
long the last one took, or else the one with most. Three quarters of `request_timeout_ms` always counts as enough.
So some commands fail without being logged, and the rest still succeed.

No connection is left out for good. Those whose commands time out take turns at their gateway's *spare lane*, in the order in which they first failed (`gateway/turns.rs`).
A turn lasts until a success, 32 failures, or five seconds without a try. Its requests are *urgent*, and so are registrations, and requests on a lane that holds that connection up after `UNKNOWN`.
On such a lane its write goes before other held writes. An urgent write is waited for 200 ms longer, so that a turn seldom ends in an answer that is just too late.
The head serves urgent requests first, and otherwise the lane that it served longest ago.
If entries take over a quarter of the timeout and the first urgent request would be late, the head keeps the window's last place for that lane's next try. Two requests that are in time may go before it.

The head drops a request whose gateway has given up. It logs one that is bound to be late only if that gateway has no unapplied entry,
so abandoned requests cannot pile up in the log (`protocol/backlog.rs`). The same holds while it applies what earlier chains logged. After an overload, it lets the unapplied entries at most double in each round. None of this affects safety: to a gateway, it looks like a lost or late message.
