# FARM-25: A failure that was 30 days late was dropped

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

The coordinator acknowledged it, and the worker deleted its spool.

## Cause

The rows of expired leases were deleted after 30 days, and an update under an unknown lease was acknowledged like any other.

## Fix

`closed_leases` is kept for good. If a failure still cannot be placed, the reply lists its lease under `unrecorded`, and the worker keeps
the update.

## Test

`it_is_kept_after_a_year` and `it_is_not_acknowledged_if_it_cannot_be_recorded` in `reprise/farm/tests/database`.

## Cost

A row of seven small columns stays for each lease that expired, was cut short or had a failure.

**Review.** Its script holds again after the review's changes. No other attack was run.
