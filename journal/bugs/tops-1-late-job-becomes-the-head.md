# tops-1: a late job of an amended commit becomes the head

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
The webhook said that main's bug was fixed by a commit which main had lost.

## Cause
CI fetches its commit by its hash and stores it as `origin/main`, so the clone seemed to have just seen it become the tip.

## Fix
Each hunt asks the remote for the tip. A fetch by hash says nothing. See [the head of a branch](../the-head-of-a-branch.md).

## Test
`a_late_hunt_of_an_amended_commit_fixes_nothing`, `a_commit_that_was_fetched_by_its_hash_is_the_tip_only_by_the_remotes_word`, `a_branch_is_where_git_has_it_once_that_commit_has_been_hunted`.
