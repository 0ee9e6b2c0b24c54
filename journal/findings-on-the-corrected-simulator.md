# Findings in other people's software, on the corrected simulator

The audit showed that the simulator could lose synced data and blame correct programs. So each finding that the documents claim was run again. None was the simulator's fault.

## The examples

Fresh seeds from 800000, at 4f210fdd. No seed was `unsupported`, and no two runs of a seed differed. Seed 700001 of each has the same hash under `qemu-x86_64 -cpu Westmere`.

| Example | Checked seeds | Failed |
|---|--:|---|
| tokio and gRPC | 1,000 | 0 |
| chainkv | 500 | 0 |
| RocksDB | 500 | 1 refusal to start |
| Redis | 500 | 23 refusals to start, and 4 violations of linearizability |
| etcd | 46 | 1 refusal to start |

Every failure that was examined needs a power loss that harms a change which was not yet synced.

- **Redis's log.** The last command is torn, and ends in zeros. Redis 7.0.15 then refuses to start, or stores the zeros as part of a value.
  Both happen on Linux too, when such bytes are appended to its log by hand.
- **Redis's manifest,** in one seed. The rename of a new base file is lost, and the later rename of the manifest is kept. A file system that orders its metadata would not do that.
- **RocksDB.** The last record of its manifest is torn. On Linux a record that ends in zeros gives the same "checksum mismatch".
- **etcd** refuses to start with "illegal tag 0". The same plan passes with `tear_bytes = 512`, so this is no finding on a disk that writes sectors whole.

## The published engines

All ten plans in [`examples/published`](../examples/published/README.md) still show a failure of their kind, at 13a8eccd. Its seven tests, which use no simulator, all still show their defects.
The plans for surrealkv's and fjall's renames lose only a rename that was never synced. The hunts were not repeated, nor were the three rows of "Found, but not counted" that have no plan.

Of the six plans in `examples/chainkv/bugs`, that of `pool-locks-in-two-orders` had stopped failing by ed49ed1e, and was found again. Each fails with its patch, and passes without.
