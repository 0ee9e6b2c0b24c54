# team-10: an unpushed commit became the head

Found by the outside check of the farm as a team uses it.

## How it showed

A hunt of a local experiment moved the followed `main`, and its bug was announced.

## Cause

A branch with no upstream counted as pushed.

## Fix

The remote's branch of that name decides, and then the upstream. Only a repository with neither a remote nor an upstream speaks for itself. A tag with the branch's name no longer changes the name that is recorded.

## Cost

A branch that was never pushed needs `--branch` to be recorded.

## Test

`cli/src/farm/source/tests.rs`: `a_commit_is_pushed_only_if_the_remotes_branch_of_that_name_has_it`.
