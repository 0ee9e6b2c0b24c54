# team-4: a rebased branch kept the fix that it had lost

Found by the outside check of the farm as a team uses it.

## How it showed

A rebase dropped a fix. The finding stayed closed, and CI passed though five of its six seeds failed.

## Cause

If no hunted commit was among a head's ancestors, its clone was taken for shallow. A later time then counted as having the fix.

## Fix

Hunts send commits with all their parents, and the farm keeps them. `tracking/ancestry.rs` says whether A contains B: yes, no or unknown. It says no only if every commit at which the walk from A ends is an ancestor of B.
Only a yes spares a hunt the full recheck, and a no reopens the finding.

## Other options

- Forgetting each commit that is not among the ancestors sent would forget merged fixes.
- Moving the head to any new commit of another line lets the slow job of an amended commit take the branch back.
- Going by times there misses a rewrite that keeps them. So a hunt also says when its clone saw the commit become the tip. The time of checkout, tried first, would let a stale clone vouch for an old commit.

## Cost

Two tables, and a row for each commit. Across a gap that shallow clones leave, closed findings are rechecked in full.
If CI first fetches a replaced commit after its replacement, and calls it the tip, that looks like a rewrite. The next hunt from a fresh clone moves the head back.

## Test

`farm/tests/database/branches/ancestry.rs`: `a_rewrite_of_every_hunted_commit_loses_the_fix`. `cli/src/farm/source/tests.rs`: `what_a_farm_says_that_a_commit_contains_is_what_git_says`.
