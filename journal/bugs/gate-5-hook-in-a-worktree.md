# gate-5: a gate in a git hook could not check out a submodule

Found by the outside check of the gate.

## How it showed

"failed to unpack tree object", and so an old bug failed the change.

## Cause

The hook's `GIT_DIR` sent commands for the submodule to the outer repository.

## Fix

One function starts git, without the variables that name a repository. The compilations of a base and of a patched copy lose them too. A submodule that the change has moved is found by its commit.

## Test

`cli/tests/executables/revisions.rs`: `a_submodule_is_found_from_a_hook_and_after_a_move`.
