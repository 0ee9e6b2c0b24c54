# gate-1: the base was built with the change's settings

Found by the outside check of the gate.

## How it showed

With `XDG_CACHE_HOME` in the checkout, a bug that `.cargo/config.toml` brought was `inherited`.

## Cause

Cargo found that file above the copy. The check of inputs took every hidden entry of the working tree for installed.

## Fix

The copy goes to the first cache that is outside the repository, or else to a temporary folder. A tracked file that differs from the base's never counts as installed, and nor does a project for lying in `/usr/src`.

## Cost

A CI system that keeps caches only within the checkout compiles each base from scratch.

## Test

`cli/tests/executables/revisions.rs`: `the_base_is_not_built_with_settings_that_the_change_has_added` and `a_hidden_file_of_the_change_is_not_taken_for_an_installed_one`.
