# fixes-4: `--base HASH` passed a bug that this commit lacks

Found by the outside check of the tester's fixes.

## How it showed

An amended commit lost a fix. Against the hash from before, the bug was `inherited`.

## Cause

The fix of [gate-3](gate-3-branch-behind-main.md) replaced every revision by its merge base.

## Fix

Only a branch's name is replaced. The merge base also counts the commits in the current branch's reflog, so a fix that was pushed and then amended away is missed against `origin/NAME` too.

## Other options

The reflog of `HEAD` has every branch that was checked out, and would bring gate-3 back.

## Cost

A change that is behind a hash or a tag is blamed for what that has fixed. So is a branch that was reset to before a fix.

## Test

`cli/tests/executables/revisions.rs`: `a_fix_that_an_amended_commit_has_lost_is_missed`.
