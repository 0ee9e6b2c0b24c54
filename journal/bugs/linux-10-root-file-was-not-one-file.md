# linux-10: a root's file was not one file

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
A mapping missed a later write, two descriptors both held `LOCK_EX`, and hard links were copies.

## Cause
When the disk took a file over, its open files moved to the new inode, but not its mappings or locks. Packing copied each name by itself.

## Fix
Locks go by the number that `stat` shows, which does not change. A mapping of a root's file is like any other, and is pointed at the disk when that takes the file.
The names of one file share an entry, for folders and images, and the disk adopts them all at once. The copy of a disk that a rollback uses had turned hard links into copies too.

Taking a file over whenever it is mapped or locked would be simpler. But it would copy a JVM's modules to each disk, and a program that locks its own executable could no longer be run.

## Test
`reprise/linux/tests/linux/random_calls.rs`, `hard_links_in_a_root_are_one_file` in `reprise/cli/tests/executables/roots.rs`, and `a_durable_copy_keeps_hard_links` in `reprise/sim/src/disk/tree_tests.rs`.

## Cost, and what is left
The first change to a file with several names walks the root's table once.
