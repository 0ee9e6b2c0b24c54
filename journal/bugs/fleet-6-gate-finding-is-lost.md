# The farm lost a bug that the gate had found among an old one's failures

**Found by** the outside check of the farm, at 38dd6d1f.

**How it showed.** The next CI job passed, a colleague could not replay the finding, and `report --farm` erased it.

**Cause.** It was written only to the local copy, which each new copy replaced. The farm also listed a campaign with any finding as failed.

**Fix.** The client sends the farm each finding with its origin, and a pass. One function carries those over whenever findings are replaced: on the farm, after a late failure, and in a copy. A campaign is listed as passed if all its findings have excuses.

**Cost.** One request for each finding of each round. If the farm cannot take them, the hunt exits with 2.

**Test.** `the_farm_keeps_what_a_gate_has_found_among_an_old_bugs_failures` and `the_farm_and_a_new_copy_agree_with_a_hunt_that_passes_despite_failures`, in `reprise/cli/tests/farm/ignoring.rs`.
