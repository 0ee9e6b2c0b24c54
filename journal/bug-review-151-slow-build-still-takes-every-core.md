# review-151: A slow build still took every core

## How it showed

Two variations of security-10 left a colleague's hunt with no seed checked in 20 s: a build whose first three seeds are quick and whose others take 200 s, and six campaigns of one slow build.

## Cause

The limit on cores applied to each campaign apart, and only until its first result. After that, leases were granted on an estimate, and none could be taken back during a run.

## Fix

A user's campaigns without a result share one limit. And while a user with work has under half a share of the cores, workers are told to end leases that are over 15 s old and
beyond their owner's share, if that owner has had more time or is hunting in the background. Their seeds are issued again, with no blame. The owner keeps a share, so long runs still end.
The worker ends the lease, and not the coordinator, so a lease that was just renewed still takes its results.

## Test

`slow_campaigns_of_one_user_get_one_share_between_them` and `cores_are_taken_back_from_a_build_whose_later_seeds_take_minutes`, in `reprise/farm/tests/database/shares.rs`.

## Cost

The work of a pre-empted run is lost, and is charged to its owner. Replies have a new field, `preempted`, which an older worker ignores. Shrinking is not pre-empted.
The design used to say that nothing is pre-empted, which is part of the audit's promise F49. That is given up on purpose, since F31's fair shares cannot hold against such a build without it.
