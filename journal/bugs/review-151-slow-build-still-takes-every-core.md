# review-151: A slow build still took every core

Found by a review of the fixes that followed the audit.

## How it showed

Two variations of security-10 left a colleague's hunt with no seed checked in 20 s: a build whose first three seeds are quick and whose others take 200 s, and six campaigns of one slow build.

## Cause

The limit on cores applied to each campaign apart, and only until its first result. After that, leases were granted on an estimate, and none can be taken back during a run.

## Fix

A user's campaigns without a result share one limit, which is three quarters of the cores on an idle farm. And whatever the estimates say, a user who holds three quarters gets no more seeds while another has work.
A first fix pre-empted long runs instead, and was [undone](review-231-long-runs-were-preempted.md).

## Test

`slow_campaigns_of_one_user_get_one_share_between_them`, `a_build_whose_later_seeds_take_minutes_leaves_a_core_to_others` and `a_slow_build_that_comes_first_leaves_a_core_for_a_newcomer`, in `reprise/farm/tests/database/shares.rs`.

## Cost

A quarter of an idle farm waits for a campaign's first result. On two cores, two users' workers cannot fetch a lease ahead.
Tasks and a new campaign's first seed still go first, so they can take the last quarter for one run. So can a second user's slow build.

**Review.** The first fix broke another promise: see review-231. With this one, on real processes, a colleague checked seeds in every 5 s beside a build that turned slow (four runs),
one that came first, and six slow campaigns, all on four cores, and beside one on two cores.
