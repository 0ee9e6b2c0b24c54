# Rates, resources and I/O errors

Of 92 real bugs of the store, 16 needed bandwidth or back-pressure and 11 a scarce resource (model-labelled). Eight methods of `Host` were stubs in
simulation, so no hunt ran the code behind them. And `sync_failure` could strike only a handler's first sync, since all its calls share one moment.

## What was chosen

| Question | Choice | Why not the other way |
|---|---|---|
| A setting for the whole run, or a fault | Faults, one kind for each resource | A setting cannot be aimed, begin late or be shrunk. One kind for all would share one range of rates. |
| How a link queues | A queue is the time at which it will be empty | An event for each slice would cost every run. The price: an expedited message delays only what is sent after it. |
| How TCP queues | One slice of 4 KiB for each connection, charged at delivery | Charged at the send, one connection's window would block the others on its link. |
| What the kernel holds for a slow client | 4 KiB | With a realistic 256 KiB, values of 256 bytes would never back up. |
| A slow processor | Events wait, and clients get 10 ms of each turn | In one queue, a burst of clients would delay ticks for seconds, which the real host prevents. |
| Descriptors and disk room | Relative to what is in use | No absolute number suits every system. |
| Free space | Reported only with `reports_free_space` | A store that gets an answer starts IO tasks to ask again, which would change saved plans. |
| Which call an I/O error fails | The one that its crash point names | Triggers count calls only from a probe, and many systems have none. |

These alternatives were reasoned about, not built. The new host calls are no points at which faults fall, and are not hashed. So saved plans run as before: 32 of the zoo's,
every third one, gave the same trace hash before and after. The cost of a run without the new faults was not measured.

## What went wrong on the way

- The tests' "sound" log created its file after any failed open. Once an open could fail, it lost data. `Disk::open_or_create` came of that.
- Short runs end within about one reaction time of their last fault, before a queue builds. Two of eight toys were missed in 1,000 runs. The specialist
  `long_faults` did not change that at 1,000 runs; with it, all eight are found within 5,000. Its gain by itself was not measured.
- A connection that had waited for a descriptor was accepted by the kernel a second time, without end. A hunt of the store found that, and the conformance suite did not.
- The store's messages `probe` and `probed` could now occur, but those were also old names in `System::RENAMED`. A search used them as they were and a replay renamed
  them, which showed as nondeterminism. We first suspected sampling. A catalog now refuses such a name.

## What hunts found

No bug of the store, in 400 seeds and about 25,000 short runs with these faults on; none in Raft (443 seeds, 8,765 short runs) or omnipaxos (504 and 10,999).
That says little about speed: the store's checks of availability excuse any time in which one of these faults is in force, and the default values are too short to fill a link for long.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

| `do` | What happens |
|---|---|
| `{"cpu_slow": {"by": TIME}}` | Each event takes that long, and as long again for each 16 KiB. Events queue up, and clients get 10 ms of each turn, as on the real host. |
| `{"throttle": {"bytes_per_second": N, "to": TARGET, "whole_machine": B, "queue_bytes": N}}` | Each link from the target carries only so much, and the rest queues. With `whole_machine`, all that the target sends shares that rate, and so does all that it receives. A message that finds over `queue_bytes` waiting is lost; the default is 64 MiB. |
| `{"throttle_disk": {"bytes_per_second": N}}` | A sync waits for all that was written before it. Reads that miss the page cache wait in the same queue. |

Links and clients have no limit until a throttle sets one, and what is queued when it ends arrives at once. Under a throttle, `backlog` and `unsent` count
what waits beyond the 4 KiB that the kernel holds, and `send_expedited` passes the backlog. Simulated clients can also stop reading, and half-close.
