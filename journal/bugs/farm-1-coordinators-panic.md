# FARM-1, security-1: Stored results killed every coordinator

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A seed or a short run failed with one symptom, and with another when it was run again. The coordinator panicked and exited, and so did each
one that replaced it.

## Cause

The second symptom got a failure type but no failure, and grouping then looked for a plan that it did not have. The driver's panic hook
exited the process, so none of the coordinator's `catch_unwind`s ever acted.

## Fix

A failure type is added only together with a failure, and becomes a finding only once a failure of it is read. Two endings of one seed are
nondeterminism. `farm serve` logs a panic instead of exiting. A campaign that cannot be grouped three times in a row ends with an error, and
an exchange that cannot be recorded is refused with 422, so that its worker sets it aside. The upgrade to layout 8 mends such rows.

## Test

`troubles::a_panic_costs_one_campaign_and_not_the_coordinator` in `reprise/cli/tests/farm`.
`it_is_nondeterminism_if_its_seed_fails_in_another_way_before_or_after`, `rows_that_cannot_be_grouped_cost_only_their_own_campaign` and
`upgrade` in `reprise/farm/tests/database`.

## Cost

A campaign is grouped from its first row again whenever one of its rows changes type.

**Review.** Its script holds again after the review's changes. The upgrade was killed with SIGKILL 7 times on SQLite and 5 on PostgreSQL, with 3b9bb35's running campaign in it: each kill changed nothing, and the campaign then had every failure.
