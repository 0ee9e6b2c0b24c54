# tester-8: with cargo's `build.build-dir`, builds went by dates again

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

A buggy file was put back with its old date. `hunt` passed and `verify` said `fixed`, on the stale build.

## Cause

The lists of each step's inputs were looked for under the slot, and that setting moves them elsewhere.

## Fix

The driver sets `CARGO_BUILD_BUILD_DIR` to the slot. It overrides `build.dep-info-basedir` too, which would change the paths in the list of
a build's sources.

## Test

`driver/tests/supervision/edits.rs`: `an_old_date_is_noticed_when_cargo_has_a_build_directory`.

## Cost

Simulation builds do not use the user's build directory.

**Review.** Old dates were noticed with the setting in the environment, with a template in it, and in a `[patch]` dependency. The fix broke every workspace with braces in its path, which builds again (`a_workspace_may_have_braces_in_its_path`). Vendored packages went stale: see [review-tester-2](review-tester-2-stale-vendored-packages.md).
