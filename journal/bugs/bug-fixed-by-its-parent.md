# team-8: a bug was announced as fixed by its commit's parent

Found by the outside check of the farm as a team uses it.

## How it showed

A rebase gave two commits one time. A whole clone hunted the parent and a shallow one the child, and the farm took the parent for the later.

## Cause

Commits were ordered by times, which only a clone that had their ancestors could correct.

## Fix

A shallow clone reads its last commits' parents with `git cat-file`. Ancestry orders heads, sightings, fixes and bisection, and times decide only where it is unknown.

## Other options

Closing no finding across a gap would close none after a push of several commits to a shallow CI, nor any whose `--commit` git does not have.

## Cost

Across such a gap, a commit dated before its ancestor still misleads the farm, until a hunt fills the gap: [a later fix](fixed-by-its-ancestor.md).

## Test

`farm/tests/database/branches/ancestry.rs`: `a_bug_is_not_fixed_by_the_parent_of_its_commit` and `a_filled_gap_corrects_what_times_suggested`.
