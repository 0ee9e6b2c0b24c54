# security-3: a colleague's build ran unconfined

Found by the audit of 3b9bb35, in its check of security.

## How it showed

After `report --farm`, a user's `explain`, `verify`, `shrink` and `replay` ran a colleague's build with the user's own rights, even for the
user's own finding.

## Cause

A fetched build was kept like any other.

## Fix

The cache records each build's provenance in `builds/.provenance/`, before it keeps the build. The record follows a build that is named by
its path. The command line runs a farm's build in the workers' sandbox, and shows no local source file that such a build names. A runner
refuses to start one without a supervisor, so a new command cannot forget. A build with no record counts as a farm's if a copied campaign
used it. gdb and emulators need `--unconfined`.

## Test

`cli/tests/farm/security.rs`: `a_build_from_a_farm_reaches_nothing_however_it_is_named` and
`a_colleagues_finding_replays_in_the_sandbox_to_the_same_bytes`.

## Cost

Where seccomp is not allowed, a colleague's finding replays only with `--unconfined`. A user's own build that an earlier version sent to a
farm is confined until it is compiled again.

**Review.** Named a colleague's build by its ID, a copy, a link, a plan's note and `--before`; used `--debug-at` and an emulator; and deleted the records of provenance. It wrote its marker only under `--unconfined`.
