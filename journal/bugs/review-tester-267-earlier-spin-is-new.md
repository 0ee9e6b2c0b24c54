# review-267: an endless loop that 3b9bb35 had recorded came back as a new finding

Found by a review of the fixes that followed the audit.

## How it showed
3b9bb35 recorded a loop in a handler. Once the same source was compiled by this version, a hunt listed that loop as `new`, under another ID.

## Cause
A spin's symptom has gained its function and its site since then. An earlier finding stood for the sites in its function, but this one had no function.

## Fix
A spin without a function stands for all those in its handler.

## Test
`triage::same_bug::a_spin_that_was_recorded_without_its_function_is_any_in_its_handler`.

## Cost
Such a finding stays until its recorded failures have no loop at all in that handler.
