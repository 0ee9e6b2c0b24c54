# Looking inside a failed system of executables

MariaDB's findings were `ERROR Aborting`, whatever the cause, and `no calls`, with `threads: 11` as its only state.

**A failed start** is named by its first line with the level of an error. The first of all would often be a harmless one, such as a missing io_uring, and would merge every cause again.
So errors that the trial run also printed are passed over.

**Stacks** of a `liveness` finding are evidence, so that a farm and `replay` have them too. Threads with the same wait and stack share a line, since a pool may have hundreds.

**System calls** are listed only with `--syscalls`. They outnumber all other effects, and `explain` would have to skip them.

**A command at an event** is part of a copy of the plan, so the run is the same up to that event. Freezing the world would have kept the state exact, but `psql` needs the server to answer.
So the system runs on, with no new faults, and the run ends with the command. A bug that ends the run sooner is reported as an error that asks for an earlier event.
