# linux-5: a full disk went by files' lengths

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
A log that sized its segments with `ftruncate` and ignored failed writes passed. One that reserved room with `FALLOC_FL_KEEP_SIZE` was blamed, and so was a user of `memfd_create`.

## Cause
The disk charged only for growth in length, and a `memfd` was a file on it.

## Fix
Each inode has the set of bytes that it has room for (`sim/src/disk/space.rs`). Writes and reservations add to it, and truncation and punching take from it.
The first store to a mapped page reserves that page, or raises SIGBUS. A `memfd` lives with the files of `/dev/shm`.

The set counts bytes and not pages, so that a file without holes takes what it took before, and plans of handlers keep their luck.
Handlers had the same mistake the other way round: the simulated `File::resize` took room, and the real one did not. The real one now calls `fallocate`.

## Test
`reprise/linux/tests/linux/full_disks.rs`, and `resizing_a_file_takes_room_for_it` in `reprise/host/src/os/disk.rs`.

## Cost, and what is left
Two binary searches for each write. A reservation outlives a power loss even if it was never synced. A system call that writes its result into a mapped hole succeeds on a full disk, where Linux gives `EFAULT`.
