# tv-4: a colleague's branch kept a whole fix from being verified

Found by the outside check of the changes to verdicts, at 952468a7.

## How it showed
A colleague met the finding under a profile that names a setting of their branch. `verify --farm` of a whole fix on main was `inconclusive`.

## Cause
Every failure on the farm had to run. Only the farm's own judge could leave out those of other branches.

## Fix
A failure that only the farm has may be left out if it is of another branch, and the builds before and after the fix both refuse its profile.
The answer says how many, and the fix does not cover them. The branch alone would not do, since then an edit that removes a setting could pass for a fix.

## Test
`verify_leaves_out_only_failures_of_other_branches_that_neither_build_can_run` in `reprise/cli/tests/farm/evidence.rs`.

## Cost, and what is left
A campaign that has been copied is part of the state directory's own history, so all its failures must still run.
