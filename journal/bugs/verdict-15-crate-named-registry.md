# verdict-15: a crate in a folder named `registry` had no coverage

Found by the outside check of the local command.

## How it showed

`--lcov` left out `registry/src/lib.rs`, and the gate named none of its changed lines.

## Cause

Any path with `/registry/src/`, `/pkg/mod/` or `/rustc/` counted as somebody else's.

## Fix

Only absolute paths can, and a download needs cargo's hash or Go's version in its path.

## Test

`a_folder_of_the_system_may_be_named_like_one_for_downloads` in `coverage/line_table.rs`.
