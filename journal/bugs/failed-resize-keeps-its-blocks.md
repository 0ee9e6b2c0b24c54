# A `resize` that did not fit left the disk full

Found by the outside check of executables, by reading the fix of [linux-5](linux-5-full-disk-went-by-length.md).

## Cause
On ext4, a `fallocate` that fails keeps the blocks that it has found, past the file's end.

## Fix
The file is then cut to its own length.

## Test
`a_resize_that_does_not_fit_takes_no_room_on_ext4`.
