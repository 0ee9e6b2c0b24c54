# tfleet-1: a hunt passes though its copy has failures that a restore took from the farm

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** A backup was taken during a hunt. After a restore, a partial fix passed while a seed in the user's copy still failed.

**Cause.** The farm was taken to have all of each copy with its address.

**Fix.** The client asks for the campaign's failing seeds, and runs the copy's failures itself unless the farm has every one. Comparing counts is not enough, since a restored campaign runs on.

**Cost, and what is left.** One more request for each copied campaign of an open finding.

**Test.** `a_copys_failures_are_run_though_a_restored_farm_has_their_campaign`. No test has equal counts of different seeds.
