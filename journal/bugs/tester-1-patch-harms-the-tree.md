# tester-1: `--patch` could patch the real tree, and delete its `.git`

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

After a project was moved, with its `target/`, into the folder of a path dependency, `build --patch` deleted `.git` and every ignored file,
wrote the planted bug into the source, and exited with 0. Two workspaces with one `CARGO_TARGET_DIR` did the same.

## Cause

A slot keeps its copy under the workspace's whole path, with links to outside dependencies beside it. The links stayed. A later workspace
under such a folder got a copy whose path ran through the link. The reverse happened too: one workspace's patched copy stayed, and stood in
for another's dependency.

## Fix

Before anything is copied, the slot is cleared down to the copy: each step of its path is made a real folder, and all else is removed
without following links. The links are then made anew. That also disarms a slot which an earlier version left.

## Test

`driver/tests/supervision/patches.rs`: `a_project_that_is_moved_beside_its_dependency_is_not_harmed` and
`the_patched_copy_of_one_workspace_is_no_dependency_of_another`.

## Cost

Workspaces that share a target directory copy their tree again when they take turns in a slot.

**Review.** Tried nested workspaces that share a target directory, a linked or relative target directory, a link that becomes a folder, and a patch that makes a link and writes through it. No file of the real tree changed. No file was harmed with git's variables set, in a worktree or a subfolder of a repository, with five more target directories, with hard and symbolic links, by a patch that writes through a link that it adds, or from a slot that 3b9bb35 had left.
