# tfail-4: no way back if the new store was lost after a move

Found by the outside check of the farm's failover, at 88e7ee61.

## How it showed
The former place had every chunk, but was refused, with advice that needed the lost place.

## Cause
The refusal of a place without the latest mark did not look whether the recorded place still exists.

## Fix
If the recorded place cannot be read, the refusal names the mark to make. The place is then checked like any other copy.

## Test
`the_former_place_serves_again_once_the_new_one_is_called_lost` in `reprise/farm/tests/database/store.rs`.

## Cost, and what is left
It takes the operator's word, since a lost store looks like one that is not mounted.
