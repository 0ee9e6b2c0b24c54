# Moving the store's audit into the acceptance suite

**The problem.** `tests/audit/store` was the last Python harness: 3,800 lines, with its own cluster, Redis client and runner. No tier of tests ran it.
It is now `tests/acceptance/tests/suite/store/slow/rack`, which `scripts/test --all` runs.

| Option | For | Against |
|---|---|---|
| Call the Python from a slow test | No porting | Two harnesses stay. |
| Put its faults under the suite's own clients and checks | About 1,300 lines fewer | Those search for an order, so their keys come in groups of four. They have no scans, long values, deep pipelines or transactions over uneven keys. The tests would be weaker. |
| **Port its faults, clients and judge** (chosen) | The same workloads and limits, with the suite's isolation, processes and Redis client | The suite has two judges. Formatted Rust is longer than the Python was. |

## Where each part went

| Part | Test, in `store::slow::rack` |
|---|---|
| `lies` | `lies`, with all 18 |
| `storm` | `storms`, one test for each of its two loads |
| `single`, `load` | `single_faults` |
| `outages` | `outages` |
| `clocks`, `frozen` | `clocks` |
| `rebuild`, `half_full`, `far_rebuild`, `busy_rebuild`, `flooded_rebuild` | `rebuilds`, in that order |
| `slow`, `short_cpu`, `slow_link`, `slow_reads` | `slow_nodes`, in that order |
| `lossy`, `long_packets`, `thin_link`, `narrow_node`, `overload`, `thin_network`, `crowded` | `thin_links`, in that order |
| `planned`, `no_chain` | `stops` |
| `backups`, `stormy_backups`, `full_disks`, `rot`, `overlapping_backups` | `backups`, in that order |
| `backup` | `restores` |
| `counting`, `long_read` | `commands` |
| `commands`: the model | `model` |
| `commands`: reserved keys, sizes of IDs, cursors, slow clients | `commands` |
| `commands`: the other limits, local commands, redis-py | Deleted. `store::clients` and the server's `serving` had them. |
| `operator`: `CHAINKV RESTART` from a stranger or a client, metrics with no token, and their count of members | Added to `store::operator`, which CI runs |
| `operator`: the rest | Deleted. `store::operator` and the server's `secured` and `operating` had it. |

## What differs

- Where two promises limited one time, only the tighter is kept: 5.5 s for a stop with no chain, 4 s for long packets, 2 s for a clean loss, and no stale read at all from a frozen tail.
- Clients are threads, and not event loops. Only a stall of the whole machine now excuses a late answer; before, so did a client's own lag.
- Each load now ends by demanding a chain of five. Before, its last checks were skipped without one.
- A power cut stops the processes at once, but their file systems one after another.
- `model` compares the keys of a scan as lossy UTF-8. `store::clients` compares every byte of a key and a value.
- The repeat of a transfer with another answer is added to the record, and not made from a later repeat.
- `relocate` is tried with another port in the suite, and no longer with another namespace.
- `--scale` and the table by promise are gone. `STORE_SEED` replaces `--seed`.

## The first run

All 36 tests passed, two at a time, on a machine with a load of about 130. Five first failed in their own set-up, by two mistakes of the port: a semicolon in a rule of nftables, and table files that it did not recognise.
The storms were run again after the second was mended, since they had damaged no table. The full load reached 29,752 operations a second there, so 60,000 is unchecked.

They can fail. Of ten that were run on the program of 3b9bb35, nine did: stale reads at a frozen tail, a voided cursor, a copy sent seven times, a half-full disk, slow links, slow reads, a narrow node, and both planned stops.
The node that is short of CPU passed there. The other 26 have not been seen to fail on a broken store, apart from the judge's 18 lies.
