# team-3: `verify --farm` ran no recorded failure after one later hunt

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
CI found six failing seeds and hunted again. A colleague's `verify` of a partial fix said `fixed`.

## Cause
Both campaigns that the command copied were the later one, which had no seeds.

## Fix
As in [fleet-2](fleet-2-verify-skips-other-campaigns.md). Such a copy misled a `verify` without `--farm` too. Its recheck now says how many failures the farm had, and the answer is `inconclusive` if the state directory has fewer.

## Test
`verify_runs_the_failures_of_every_campaign_on_the_farm` in `reprise/cli/tests/farm/evidence.rs`.

## Cost, and what is left
Without `--farm`, the command cannot know of later failures, or of those of other users than the copied hunt's.
