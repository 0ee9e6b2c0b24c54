# FARM-27: A pause of half an hour ended every running campaign

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

After a whole farm had been frozen for 31 minutes, each worker said that its build had hung.

## Cause

An executor's silence was measured by the clock.

## Fix

It is counted in the uploader's ticks.

## Test

`time_in_which_the_worker_was_frozen_is_not_held_against_a_build` in `worker/lease_table.rs`.

## Cost

None.

**Review.** Its script holds again after the review's changes. No other attack was run.
