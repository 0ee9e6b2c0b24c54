# Paying for a program once

**Problem.** Each process of a build rewrote every executable and library again, at 30 ms a megabyte: 0.4 s for SQLite, 4.5 s for Node and 12 s for MongoDB.
The driver also replaced any process that held over 120 MiB, so a large system paid that for every run. It was 15 to 95% of a short hunt.

| Option | Verdict |
|---|---|
| A cache on the machine that runs the build | A farm's sandbox opens no file |
| The rewritten files in the build, ready to map | They double its size, which a farm limits. Stacks and debuggers still need the originals |
| **Only the edits, the stubs and their maps in the build** | Chosen. A new process pastes them into one shared copy, which is 1 to 3% of a short hunt |

A process is now replaced when it has doubled since its first run, or when the machine is short of memory (`runner/run/growth.rs`).

Neither change was timed by itself. In hunts of 20 core-seconds by aa1cdfea, the rewriter's four hottest functions had 12% of gRPC's samples, 8% of Python's and 20% of RocksDB's, and they are now gone.
The totals are in [the cost of a hunt](cost-of-executables.md).
