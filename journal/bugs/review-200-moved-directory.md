# review-200: a process whose directory was moved away wrote into the new one

Found by a review of the fixes that followed the audit.

## How it showed
A review found it by reading. A real node was then paused, its directory was moved away, and a new one with 29 log files was put at that path. Once resumed, the node replaced or removed six of them.
That is what an operator does who [replaces a hung node](operator-3-replaced-node-resumes.md) on the same machine, or who prepares a restore.

## Cause
The lock is on the directory, but every file was opened, renamed and removed by its path. The new directory had a lock of its own, so nothing kept the two processes apart.

## Fix
The real host names files relative to the directory that it has locked. In the same case, the node now changes none of the 29 files.

## Test
`a_directory_that_was_moved_away_leaves_its_replacement_alone` in `reprise/host/src/os/disk.rs`.
The test that kills a restore at each `rename` now does so at each `renameat`, and the acceptance tests' hung disk holds up `renameat` and `unlinkat`.

## Cost
`chainkv` depends on `nix`.
