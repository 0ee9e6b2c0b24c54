# upgrade-2: a fast clock let one old disk replace two current ones

Found by the audit of 3b9bb35, in its check of upgrades and outages.

**How it showed.** A member whose clock was an hour fast began to lead a cold start, which was cut short. It ran on an empty disk for a while, and then got
its old disk back. That disk won the next cold start, and every commit since the first was lost.

**Cause.** A generation was the leader's wall time, and only the leader stored it. So an abandoned generation could be higher than a later one.

**Fix.** No clock is used. Each waiting member reports the highest generation that it has promised or followed, and a cold start takes the next one.
All three store that promise before the leader marks its copy. Copies are still ranked by the generation that they really followed.

**Test.** The scenario `a_cold_start_is_abandoned_by_a_leader_with_a_fast_clock` in `deploy/database/check`, which CI runs.

**Cost.** A cold start begins again if a member leaves before it has promised; before, two could carry on. A member's status has a new field, and old and new members do not start together.

**Review.** A loaded database made by 3b9bb35's recipe was taken over twice, and lost no commit: once after a clean stop, and once a member at a time, followed by
a cold start with one empty disk and one from before the upgrade. Its generation went on from the old wall time. Upgraded one at a time, it stops from the second member until the third.
