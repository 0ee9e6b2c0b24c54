# Small savings in runs of executables

These changes came from profiles of etcd, PostgreSQL and Node. Their author's measurements were lost, so only what the commits say is given here. None was timed again by itself.

| Change | What it does |
|---|---|
| Short sleeps (`kernel/short_sleeps.rs`) | Most of etcd's events were its runtime's sleeps of 20 µs. While nothing else runs on its machine, such a sleeper is woken up to 200 µs late. As soon as another thread runs it is back on its own beat, so it misses no state. In the test it wakes about 500 times in 100 ms, not 5,000. |
| Counts of turns (`loader/stubs.rs`) | A count no longer takes a jump of its own, and a straight loop of under 24 instructions stays in its stub. |
| Resident pages, mapped files | `mincore`'s answers are scanned 64 at a time, and a mapped file is copied once. |
| Loading (`loader/contents.rs`) | A rewritten file is put together in pieces of 128 KiB, straight into its shared pages. That is said to halve what a new process pays for a large program. |
| Maps of stubs | They are stored as differences, since a farm limits a build's compressed size. |

## Left out: checking a seed with two runs, not three

A runner's first eight seeds have one run in a new process and one in a used process, and the very first gets an extra run for that. One change dropped this for
executables, since a program cannot reach the simulator's static variables. But much of the simulator's state outlives a run: mapped code, zeroed pages, and copies of generated code.
Without those seeds, a new and a used process are compared once for each runner and then once in 256 passes, and never in a runner that gets only one seed. That would hide
mismatches that are caught today, so the change was not taken.

## Found on the way

- A test of scattered stores stopped the simulator. When a parent outlived its child, each of 40,000 pages that differed was opened alone, and Linux ran out of mappings. Past 1,024 such pages the whole region is now opened at once.
- A trial of test commands crashed at its first `fork`. Its earlier runs installed the handlers of guests' faults, and the last run's supervisor replaced them. All of them now run under the supervisor.
