# An exact copy of a farm's disk deletes the original's builds

**Found by** the work on [tops-3](tops-3-copy-deletes-a-stopped-farms-builds.md).

**How it showed.** A copy of a stopped server's files, on the same port, collected a build that the original needed.

**Cause.** Nothing on a disk tells its copy from a restart, and both were taken for a restart.

**Fix.** Both are taken for a copy, since a leak is better than a loss. PostgreSQL's home has the server's starting time, in place of its identifier, port and timeline. SQLite's has the file's path, and the machine's boot unless the store is on the same file system.

**Cost, and what is left.** Each restart of PostgreSQL leaves the chunks of its day in the store, as a failover did already. A clone of a virtual machine's memory still passes for the original.

**Test.** `an_exact_copy_of_a_stopped_farms_server_*` and `a_file_with_the_originals_inode_*`. None reboots.
