# security-10: One slow build took every core

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A campaign whose runs took 200 s held all four cores within 30 s, and another user's hunt checked nothing.

## Cause

A lease of seeds cost a guessed second until it reported, so that campaign's owner always had used least.

## Fix

Until its first seed has a result, a campaign gets no more than one user's share of the cores, if others are hunting. Any lease that reports
nothing is charged by the clock, as jobs were. Review-151 deals with a build that turns slow later.

## Test

`a_build_whose_seeds_take_minutes_does_not_take_every_core` in `reprise/farm/tests/database`.

## Cost

A new campaign on a shared farm spreads a little more slowly.

**Review.** A build that turns slow, and six slow campaigns, each still took every core: see [review-151](review-151-slow-build-still-takes-every-core.md).
