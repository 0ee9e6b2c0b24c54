# fleet-15: a program with a long assertion could not be hunted on a farm

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
A hunt that passed locally was `incomplete` on a farm.

## Cause
The assertion's message names a statistic, and the farm refused names over 256 bytes.

## Fix
The bound is on all names together, 1 MiB, which is what 4,096 names could take before. Shortening names with a hash was rejected: reports would differ from local ones, and the two statistics of a runbook's step would no longer match.

## Test
`a_stat_may_be_named_by_a_long_assertion` in `reprise/farm/src/api/bounds.rs`.

## Cost, and what is left
None.
