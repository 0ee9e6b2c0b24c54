# tfarm-1: two coordinators used two stores at once

Found by the outside check of the farm, at 4adc7149.

## How it showed
After a move, one coordinator started with the former `--store`. A finding's build went only there, and was lost with that folder.

## Cause
The former place had every chunk, so it passed for a copy. A running coordinator never looked at the recorded place again.

## Fix
Each move adds a row to `store` and a new mark to the new place, and a place without the latest mark is refused. Coordinators read the place at each use.
Chunks become parts only under a lock on the place where they were read back, and a move is recorded only if no part has changed since its check.
Refusing former paths would have refused a move back, and two mounts of one folder. Marking the former place fails when that is not mounted.

## Test
`a_move_retires_the_former_place_for_every_coordinator` in `reprise/farm/tests/database/store.rs`.

## Cost, and what is left
One small query at each use of the store. The former place of a move that an earlier version made is refused only once it lacks a chunk.
