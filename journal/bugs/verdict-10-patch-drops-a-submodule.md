# verdict-10: `--patch` left out the move of a submodule

Found by the outside check of the local command.

## How it showed

The hunt passed, though the patch moved a submodule to a commit with a bug.

## Cause

Without an index, `git apply` skips such a hunk and succeeds. It also skips `Submodule`, `Only in` and `Binary files` lines, and lines beyond a hunk's count.

## Fix

`patch/parse.rs` refuses each of those, and names the form of `git diff` that has the edits. After git has run, each file must hold what its hunks say.

## Test

`driver/tests/supervision/patches.rs`: `a_patch_with_a_part_that_git_would_skip_is_refused`.
