# review-271: A slow build could still take a farm's last core

## How it showed

On three cores, beside a slow build that had no result yet, a newcomer checked no seed in 40 s. Four cores held. On two cores, a slow user's second campaign stalled a colleague
for at least 35 s. Found by the reviewer of review-151's fix. The fix's author found that the slow user's tasks did the same, and that a third user turned the limit off on two cores.

## Cause

A quarter of the cores was kept free, and that rounded to none below four. A new campaign's first seed, and tasks, were chosen before the limit of three quarters was looked at.

## Fix

Three quarters is rounded down, so a core is left on any farm of two or more, however many users it has. The limit applies to a first seed too. It applies to a task only if
its owner's runs may be slow, since otherwise one of those soon ends and gives the core back, and tasks are promised to go first (F49).
Nothing is pre-empted: see [review-231](review-231-long-runs-were-preempted.md).

## Test

`so_does_one_on_a_farm_of_two_or_three_cores`, `a_second_campaign_does_not_take_the_last_core` and `nor_does_a_task_of_a_user_whose_runs_are_slow` in `reprise/farm/tests/database/shares.rs`.
The fix's author, who had not written the reproduction, read it and saw it fail on bba2e3ed. It had only the first case. It holds with the fix, and is deleted.

Three tests relied on the bug: they had both cores of a farm of two work for a campaign with no result. Their farms now have a third core, which asks for nothing, and their steps and assertions
are unchanged (`add_spare_core` in `guided.rs` and `limits.rs`).

## Cost

One core of an idle farm of two or three waits for a campaign's first result, so on two cores a slow first seed holds up its own campaign. A user at the limit waits for one of their own leases to end before a new campaign, or a task beside slow runs, begins.
A spot check that has waited 30 s for that may run on the machine that made the pass.

As before, others wait for one run to end if a user got every core while nobody else wanted one, or if a task began in the first 15 s of a quick build's first slow run.
Only pre-emption, or a core that is always idle, could prevent that.

**Review.** On real farms of two and three cores, beside two campaigns of one user whose runs take a minute, a colleague's 500 seeds took 2 s. On two cores with bba2e3ed they had not ended in 40 s.
The three tests that gained a core are as strict: the spare core takes no lease, and their steps and assertions are the same. An older test in `shares.rs` passed only if its rounds took 4 s of real time (review-413).
