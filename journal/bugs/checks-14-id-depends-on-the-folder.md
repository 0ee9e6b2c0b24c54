# An optimised build's ID depends on its folder (open)

**Found by** the outside check of histories and options.

**How it shows.** Two copies of a project get different IDs if a path dependency lies outside the workspace. No verdict is wrong.

**Cause.** Cargo hashes such a package's absolute path into `-C metadata`, which names its symbols and those of all that depend on it.

**Attempt.** A `RUSTC_WRAPPER` that puts the package's name and version in that option gave two copies one ID. It was not adopted. Two packages with one name and version would get the same symbols, every saved training profile would go stale, and it would have to wrap the user's own wrapper in each traced build.

**Test.** `known_issue_a_copy_with_a_dependency_outside_its_workspace_has_the_same_optimised_id`.
