# review-266: a harmless build script can fail in a patched build (fixed in part)

## How it showed
Two build scripts failed with `--patch`, although ed49ed1e built them. One ran `git diff HEAD` while the patched file had uncommitted edits. The other wrote a file directly in `/tmp`, which held the project, and read it back.
`git diff` also failed if the file had only been touched. Found by the reviewer of review-174.

## Cause
[review-174](review-174-build-script-reads-the-real-tree.md) makes the originals of patched files unreadable, and git finds the real repository around the copy. Landlock's rules can only allow, so new files in the folders around an original are unreadable too.

## Fix
Cargo first runs with no restriction, while the originals are watched. Only if one is opened do the build scripts run again under Landlock.

`git diff` does open the original, and nothing tells that from a script that puts the original into the program. Accepting every build that also read the copy would cure it, and
would let a build have half its patch, which is worse than a refusal. The error says that `RUSTC_WRAPPER=env` lifts the restriction. Even then a build that reads only the original is refused.

## Test
`supervision::patches::a_build_script_can_read_a_file_that_it_has_made_in_a_folder_around_the_project`.
`a_build_script_can_run_git_diff_while_a_patched_file_has_uncommitted_edits` is an expected failure for the rest.

## Cost
A project whose script runs `git diff` must set that variable. So must one whose script makes files around the project, if an editor or another build opens a patched file while it compiles.

**Review.** Patched builds with a harmless script succeeded, also side by side. The test that was an expected failure now asks for the patched program, which is stricter. The case of `git diff` was not run again.
