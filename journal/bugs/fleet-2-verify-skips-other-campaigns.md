# fleet-2: `verify --farm` said `fixed` while another campaign's failure still failed

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
Two CI jobs recorded one finding. A partial fix was `fixed`, the farm listed it as gone, and later hunts passed.

## Cause
The command copied at most two campaigns. The farm accepted a user's verdict if it knew of the latest occurrence, and told occurrences apart only by build and count.

## Fix
With `--farm`, `verify` reads every campaign that has had the finding or a forerunner. It does not copy them, which would make their other findings the user's.
A fix records each occurrence that it covers, by its campaign's whole name, with its number of failures. The farm accepts it only if that includes all of the user's.

## Test
`verify_runs_the_failures_of_every_campaign_on_the_farm` in `reprise/cli/tests/farm/evidence.rs`, and `a_fix_of_layout_4_counts_as_it_did` in `reprise/cli/tests/driver/rechecks.rs`.

## Cost, and what is left
Three or more requests for each campaign, and a download of each build that failed. A verdict that an earlier version gave still counts in its state directory.
