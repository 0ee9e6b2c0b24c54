# tfleet-4: `verify` says `fixed` after a killed or detached hunt

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** Such a hunt recorded more failures on the farm. Without `--farm`, a partial fix was `fixed`.

**Cause.** Only copies told of a farm's failures, and those hunts leave none.

**Fix.** A submission notes its build and the findings that it rechecks. `verify` asks for `--farm` while a submission that may have the finding has no final copy.

**Cost, and what is left.** After `--follow` or `--background`, that state directory's `verify` needs `--farm` for those findings.

**Test.** `verify_asks_for_the_farm_until_a_detached_hunt_is_copied`.
