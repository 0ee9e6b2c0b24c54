# review-383: `--patch` had no effect if it added a file to a folder that a build script lists in the real tree

## How it showed
A build script joined the files of a folder under the repository's root. A patch that added one there gave the unpatched program, and no error. Found by the reviewer of review-174.

## Cause
Only the originals of patched files were watched, and an added file has none.

## Fix
The nearest folder that the real tree has is watched in its place. If that is listed, and the added file is neither compiled nor opened in the copy, the build is refused.
A script that only asks whether a real file exists, or how old it is, opens nothing, and Linux has no event for that. This stays open under review-174.

## Test
`patches::a_file_that_a_patch_adds_to_a_folder_that_is_listed_in_the_real_tree_is_refused`. `a_build_script_cannot_miss_an_added_file_by_asking_whether_it_exists` is an expected failure for the rest.

## Cost
A patch that adds a file which the build does not use is refused if a script lists that folder for another reason, as `git status` does. The error says to leave the file out.

**Review.** The original case is refused. But so was a patch that adds a file to `tests/`, `examples/` or `benches/` of a package with no `[workspace]`, even with no build script, since cargo lists those folders in the real tree. bba2e3ed builds these. That is [review-480](review-480-added-test-is-refused.md), since fixed. Files added to the root, `src/` or `docs/` built.
