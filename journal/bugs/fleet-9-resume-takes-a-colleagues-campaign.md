# `hunt --resume --farm` gave a colleague's verdict

**Found by** the outside check of the farm, at 38dd6d1f.

**How it showed.** Ann's hunt failed and Bob's later one passed. Her command exited with 0.

**Cause.** With no name, it took the farm's latest campaign.

**Fix.** `hunt --resume`, `report` and `seeds` ask the farm for the latest that the caller has submitted. The list of campaigns would not do, since it has only the last hundred.

**Cost.** A colleague's campaign must be named.

**Test.** `the_latest_campaign_is_never_a_colleagues`, in `reprise/cli/tests/farm/ignoring.rs`.
