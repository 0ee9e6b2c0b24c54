# FARM-23: A worker with a full disk and a slow link ran nothing

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

It fetched the build again for every lease.

## Cause

The lease was drained before the download ended, and a build that could not be cached was held only while it ran.

## Fix

The latest four builds that the disk would not take are kept in memory.

## Test

`a_build_that_the_disk_will_not_take_is_downloaded_once` in `worker/builds.rs`.

## Cost

Memory for four builds, while the disk is full.

**Review.** Its script holds again after the review's changes. No other attack was run.
