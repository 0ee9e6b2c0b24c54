# review-266: a harmless build script can fail in a patched build (open)

## How it showed
Two build scripts failed with `--patch`, although ed49ed1e built them. One ran `git diff HEAD` while the patched file had uncommitted edits. The other wrote a file directly in `/tmp`, which held the project, and read it back.
`git diff` also failed if the file had only been touched.

## Cause
[review-174](bug-review-174-build-script-reads-the-real-tree.md) makes the originals of patched files unreadable, and git finds the real repository around the copy. Landlock's rules can only allow, so new files in the folders around an original are unreadable too.

## Fix
None. Trying again without the restriction would bring review-174 back, and a build that silently lacks its patch is worse than one that is refused. The error now gives both causes, and says that `RUSTC_WRAPPER=env` lifts the restriction.

## Test
`supervision::patches::a_build_script_can_read_a_file_that_it_has_made_in_a_folder_around_the_project`, an expected failure.

## Cost
Such a project must set that variable, or use `TMPDIR` or `OUT_DIR` for its files.
