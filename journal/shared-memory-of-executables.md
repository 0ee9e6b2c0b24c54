# Shared memory between simulated processes

## Problem

PostgreSQL stopped at `shmget`. Its source shows that it also needs anonymous memory that stays shared across `fork`, futexes in that, and
`/dev/shm`. After a crash it asks how many processes are attached to its old segment. Forked processes have the same addresses, so they take
turns in the simulator's one address space.

## Options

1. **Real shared mappings,** aliased into each child's parking area. A prototype did this, and PostgreSQL served. But a farm's sandbox refuses
   `MAP_SHARED | MAP_ANONYMOUS`, because such memory escapes its accounting. Rejected on reading the filter.
2. **Treat it as a mapped file.** Each process has a copy, and each changed page is written to all the others before every system call. That
   needs no new mechanism, but every process would hold its own 128 MiB of buffers, and each change would move every relative into place. Not measured.
3. **Keep one private copy, and move it** to the process that is put in place. Only one process runs at a time, so nobody can tell. It costs four real
   calls for each shared range at each switch, and the sandbox counts the pages.

## Choice

Anonymous memory uses the third. System V segments and `/dev/shm` use the second, over files in memory: they can be attached twice, at any
address, by unrelated programs, and they outlive all of them. A large segment with many processes is therefore slow.

Attachments are counted from the processes' mappings when asked for. A stored count would have to follow `fork`, `execve`, `munmap` and crashes.

## Wrong guesses

- A segment's file first had the size that was asked for. Stores past a file's end are dropped, but Linux shares the whole last page.
- The multicast test expected nothing to arrive after the last member had left. On loopback real Linux delivered in 7 of 8 runs, probably from a cached
  route. The test now turns `IP_MULTICAST_ALL` off first.
- Under qemu, a forked process that stored to a segment never finished. Setting each protection again after a move mended that, so qemu had probably
  taken the moved pages to be writable. Only runs under an emulator pay for this.
