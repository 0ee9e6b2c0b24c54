# executables-13: directories were always listed in sorted order

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A program that trusts the order of `readdir` passed every seed, and fails on ext4.

## Cause

The names were sorted.

## Fix

They are ordered by a hash, whose seed is drawn at each boot.

## Test

`the_order_of_a_directory_varies_between_runs` in `reprise/linux/tests/linux/failures.rs`.

## Cost

The order changes at a restart, which POSIX allows and ext4 does not do.

**Review.** Removing 3,000 files while listing them missed none.
