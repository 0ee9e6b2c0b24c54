# review-406: the guide promised that any returning member resumes service

Found by a tester of the store's operation, by reading.

## How it showed
On real processes, with two nodes dead, a third was killed and restarted. Writes failed with three and with four nodes up, and resumed with five. `docs/chainkv/operating.md` said that they resume once "one that was in the chain is back".

## Cause
The guide misstated the rule in `protocol.md`. A restarted process has no vote, since its disk may be an old one.

## Fix
The guide gives that rule. The store is unchanged.

## Test
None, since only the guide changed.

## Cost
None.
