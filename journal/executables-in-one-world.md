# Executables in the same world as handlers

An unmodified program expects TCP, nested directories, a hosts file and its libraries. The simulator
had datagrams, one flat directory, and builds that were compiled from Rust. This entry covers what was
added around the loader. The options that lost were reasoned about, and not built.

## TCP

| Option | Why not |
|---|---|
| A TCP implementation in the system-call layer, over datagrams | Acknowledgements double the events. The simulated clients and handler nodes could not use it. |
| The existing client connections, made symmetric | They have no ports, half-close or back-pressure, and adding those would have changed the trace of every saved plan. |
| **A queue of segments for each end, in the simulator** | Chosen. |

Only the first segment of a queue is scheduled, and faults are consulted when it arrives. A lost
segment waits for a retransmission, and all behind it wait too. There are no acknowledgements, so a
request and its reply cost two events. An end learns that its peer has room, has closed or has rebooted
from segments alone, so a half-open connection after a power loss stays silent, as a real one does.

What that gives up: a one-way partition stops only the data that goes that way, where real TCP would
soon stall in both directions for want of acknowledgements. Retransmission backs off to 3.2 s and not
to 120 s, because otherwise every run would need a calm twice as long as its longest partition.

Handler nodes get these connections through the events that they already have for clients. A new
`Event` variant would have broken every exhaustive `match` in users' code.

## Directories

An entry is stored in the old table of names as its directory's inode number and its own name. So a
directory moves in one atomic change, and power loss, bit rot and rollbacks needed almost no new code.
Whole paths as names would have been simpler, but etcd renames a directory to publish its first log.

Whether syncing a file saves its name decides many verdicts. POSIX does not promise it; ext4, XFS and
btrfs do it. Under the strict rule, any program that makes its own data directory without syncing the
parent loses everything at its first power loss, and that one finding would hide all others. So the
lenient rule is the default, the strict one is a setting, and a finding says which was in force.

Six reference seeds of chainkv have the same trace hashes before and after the change (ddffe4c), and
took 3.63 s before and 3.61 s after, on a busy machine.

## The build

A build must replay where nothing is installed, and a farm's sandbox lets it open no file, not even
its own.

| Option | Why not |
|---|---|
| Generate a Rust package with `include_bytes!` | Every edit to a TOML file would cost a link of tens of megabytes, and every user would need a compiler. |
| Send the files over the driver's socket | The driver, the farm and the debugger would all have to learn that a build is more than one file. |
| **Append the files to a copy of one runtime, as a further ELF segment** | Chosen. A build is still one static executable, named by its hash, and nothing downstream changed. |

The runtime does its own packing, so the driver still links no simulator.

The sandbox did have to change. Each simulated process reserves gigabytes of addresses, so the limit on
address space cannot apply to such a build, and the worker polls its real memory instead. That is a
weaker bound. `memfd_create` stays forbidden, since its pages would escape even that count.

## Wrong guesses

- Each shape of log line was first made a probe, listed by trial runs. A saved plan that waited for one
  would have been refused by any later build whose trials missed that line. The guided search follows
  log lines without listing them, so the probes were removed.
- chainkv refuses plain text beyond loopback, and the ready-made clients speak no TLS. Every machine got
  a second address in 127.0.10.0/24, which also spares each run the TLS arithmetic.
- TCP passed its scripted stories, and then failed three ways in its next tests. A sender that waited
  for room never learnt that its peer had rebooted; neither did one whose refusal was lost; and a machine
  that lost power still sent a reset.
- The first hunt of chainkv's executable lost data after a failed sync. The store was right: it drops
  its cache with `posix_fadvise`, which the simulator ignored.
- Redis seemed stuck once in 10,000 seeds. It waits up to 10 s for its replicas on SIGTERM, and the
  example's calm was 8 s. It now has the default of 15 s.

## The examples

At 215f35a, on AMD EPYC machines that had none of the programs installed. No seed's two runs differed,
and none met an unsupported call. Seeds 1 to 100 of each example also gave the same trace file under
`qemu-x86_64 -cpu Westmere`. No second kind of real processor was to hand.

| Example | Checked seeds | CPU a seed | Failed | What failed |
|---|--:|--:|--:|---|
| chainkv | 10,000 | 145 ms | 0 | |
| grpc | 10,000 | 38 ms | 0 | |
| RocksDB | 10,000 | 97 ms | 13 | It will not open after its manifest is torn. |
| Redis | 10,000 | 182 ms | 505 | 471 will not start, nearly all on a torn log; 32 serve garbage from one; 2 serve a write that is not yet synced, and then lose it. |
| etcd | 1,000 | 2.9 s | 8 | It will not start on a torn log. |

One or two seeds of most rows were traced, and none was reproduced outside the simulator. Most of the
failures rest on a write that tears within a sector, which these systems may not claim to survive, so none
is counted as a defect. As a control, RocksDB with syncing off lost a write in 41 of 50 seeds.

A rolling upgrade of chainkv from 355af21 passed 4,000 seeds (runtime 77e4e8d). The two versions cannot
talk to each other, so the upgrade is finished when faults stop. With the log's format changed on purpose,
87 of 100 seeds failed, as one finding that shrank to a single `upgrade` fault.
