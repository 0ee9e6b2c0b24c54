# gate-6: without a base, a hunt that found a bug listed nothing

Found by the outside check of the gate.

## How it showed

Exit 2, with an `error` and no findings.

## Cause

The answer was dropped for the base's error.

## Fix

The hunt gives its own answer and exit status, with the reason as `base_error`.

## Test

`cli/tests/executables/revisions.rs`: every test that calls `refusal`. They expected exit 2, and now demand exit 1, a finding with no origin, and the same reason.
