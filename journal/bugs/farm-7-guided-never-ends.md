# FARM-7: A guided hunt of slow runs never ended

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

Its one seed was begun again and again.

## Cause

A lease was drained after 15 s, and a guided seed counts only when all its runs are made.

## Fix

A guided lease is not drained for being overdue until it has finished a seed.

## Test

`a_slow_guided_seed_is_not_drained_before_it_is_done` in `reprise/farm/tests/database`.

## Cost

Such a lease holds its core for as long as one seed takes.

**Review.** A guided hunt whose worker was killed ended with every failing short run in its copy, and the three that were tried replayed.
