# gate-4: `CARGO_TARGET_DIR` had a sound base refused

Found by the outside check of the gate.

## How it showed

Exit 2, since the base used `target/.rustc_info.json` of the change.

## Cause

The base's compilation inherited the variable.

## Fix

A package's base has its own `target`. For a description, each of cargo's three variables for outputs is turned to the copy.

## Test

`cli/tests/executables/revisions.rs`: `the_base_is_not_compiled_into_the_changes_target_folder`.
