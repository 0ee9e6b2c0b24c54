# FARM-14: A seed that both failed and passed was an ordinary finding

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A late failure with a known symptom joined that symptom's finding, although its seed had passed. So did one that came before the pass.

## Cause

The `nondeterminism` finding needed a plan, which a worker leaves out for a known symptom. Endings were compared in only one order.

## Fix

Each report is compared with the seed's row, and one that disagrees changes the row. A failure type can be added without its plan, which the
new task `expand` then fetches.

## Test

The tests named `it_is_nondeterminism_*` in `reprise/farm/tests/database`. Three earlier tests expected a violation for a
seed that failed and then passed, and now expect nondeterminism.

## Cost

Workers must know `expand`. If none can answer it, the finding has an empty plan, whose note says so.

**Review.** A late pass was still dropped; see review-farm-2.
