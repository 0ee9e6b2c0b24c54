# Executables get a disk that writes whole sectors

The default disk tore writes inside a sector and left garbage, so a correct LMDB program failed to start. Eight of the nine published engines' files softened it.

The default profile now sets `tear_bytes = 512`. Changing the setting's own default was the other option, but saved plans leave a default out, and would have changed their meaning.

That was not enough. Each unsynced write had its own fate, so a sector could keep a later write and lose an earlier one, which no page cache does.
With `blocks_keep_order`, a sector that gets a write gets all earlier ones. Handlers do not have this setting, so their plans run as before.

## Findings in other people's software

Failing seeds, from seed 0 on. The harsher disk is `tear_bytes = 1`.

| System | Finding | Default disk | Harsher disk |
|---|---|--:|--:|
| Redis 7.0.15, as in the README | It refuses to start | 4 of 500 | 15 of 200 |
| Redis with a replica | It refuses to start | 1 of 500 | 12 of 200 |
| Redis with a replica | It serves a damaged value | 0 of 500 | 1 of 200 |
| RocksDB | "checksum mismatch" | 0 of 1,000 | 1 of 1,000 |
| etcd, from seed 800000 | "illegal tag 0" | 0 of 46 | 1 of 46, [earlier](findings-on-the-corrected-simulator.md) |

- **RocksDB's and etcd's findings, and Redis's damaged value, have been seen only on the harsher disk.**
- **Redis's refusal** remains. In the seed that was shrunk, an append crosses a sector's end, and is torn. With `length_is_atomic = 1`, it shows in none of the 500 seeds.
  So it needs a file system that can save a file's length before its data, which ext4 in its default mode should not.
- **Redis's stale read** needs no tear. After a kill it serves a write that was never synced, and a power loss then undoes that. It showed in one of those 500 seeds, and its plan fails on the default disk too.

All ten plans in `examples/published` fail with the same symptom on the new default disk, redb's included, and sled fails 8 seeds of 10.
The three rows there that have no plan were not seen again in short hunts: LMDB's in 718 short runs, canopydb's in 2,401 and 124 seeds, and redb's length in 1,004.
They were found in hunts about a hundred times as long, so that proves little.

## LMDB's stale read was ours

The small LMDB program no longer failed to start, but both of two default hunts found a stale read, after 1,675 and 889 short runs: a kill between the write of the meta page and its sync, a read
of that commit, and a power loss. We first suspected the new disk, and then blamed LMDB, since `mdb_env_sync` after opening made it go away. Both were wrong. LMDB writes that page with `O_DSYNC`,
and on Linux a process dies only once its call is over. Such a sync is now finished before the next boot, unless the power fails first. The same hunt then passes 214 seeds and 4,095 short runs.
A plain write and its `fsync` are two calls, and can still be parted.
