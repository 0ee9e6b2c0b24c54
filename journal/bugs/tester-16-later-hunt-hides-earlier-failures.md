# tester-16: a later hunt made an earlier hunt's failures be forgotten

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
A long hunt recorded a common and a rare bug under one finding, and a short one then met only the common one. After its fix, the finding was `gone`, though the rare bug's seed still failed.

## Cause
A recheck, and `verify`, took only the failures of the finding's latest campaign.

## Fix
`recheck::History` lists the failures of every campaign, each once and with its own profile. Local hunts, farms and `verify` all use it.

## Test
`driver::rechecks::the_failures_of_every_campaign_are_run_again`, and `the_failures_of_every_campaign_are_rechecked_over_as_many_hunts_as_that_takes` for a farm.

## Cost
A farm's recheck task has a new form. One that was queued before the upgrade still runs, but cannot call its finding gone.
A finding with over two million recorded failures may never be called gone.
`verify` runs them all, since review-41.

**Review.** `verify` said `fixed` while the 2,901st of 3,000 recorded failures still failed, since it ran only 1,024 of them. It now goes on with the rest (`verify_runs_more_recorded_failures_than_it_would_fresh_seeds`).
