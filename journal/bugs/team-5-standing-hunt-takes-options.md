# The standing hunt took on a colleague's `--properties`

**Found by** the outside check of a team's use of the farm, at 38dd6d1f.

**How it showed.** It passed a commit that failed half of all seeds.

**Cause.** To follow changed declarations, it copied the whole profile and ignore list of the commit's first hunt. If that had a base or another corpus, it kept outdated declarations.

**Fix.** `Goal::move_to_build_of` always takes the declarations and the reference profile's `[report]`, and nothing else.

**Cost.** None.

**Test.** `a_standing_hunt_takes_a_commits_declarations_and_no_colleagues_options`, in `reprise/farm/tests/database/branches.rs`.
