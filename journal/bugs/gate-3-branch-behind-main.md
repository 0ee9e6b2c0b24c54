# gate-3: a branch was blamed for a bug that main had fixed since

Found by the outside check of the gate.

## How it showed

A branch that added a text file got `introduced`.

## Cause

The base was the revision itself.

## Fix

It is the merge base, which also heeds a merge in progress. A shallow clone that shows none has no base, unless the revision is a parent of `HEAD`. A revision now also wins over a file of the same name. [fixes-4](fixes-4-named-commit-is-not-the-base.md) later kept the merge base to branches.

## Cost

In such a shallow clone any finding fails the hunt, until more history is fetched.

## Test

`cli/tests/executables/revisions.rs`: `a_branch_is_judged_against_where_it_left_its_base` and `a_shallow_clone_blames_nobody_unless_it_shows_where_the_change_began`.
