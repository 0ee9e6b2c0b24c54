# review-174: a build script or a macro could read the unpatched file (fixed in part)

## How it showed
A build script copied a source file that it found by an absolute path, or under `git rev-parse --show-toplevel`. `build --patch` exited with 0, and gave the unpatched program.
A script that read the copy's file without naming it kept what an earlier patch had put there. Found by a reviewer of the driver.

## Cause
Nothing tells the driver what a script or a procedural macro reads, unless the script prints `rerun-if-changed` for it.

## Fix
The workspace's scripts run again whenever the patches differ. Each patched file and its original are watched with inotify while cargo runs (`patch_check.rs`), which sees macros and daemons too.
- If no original is opened, the build has the patch.
- If an original is opened and its copy is not, the workspace is compiled from scratch while no other slot is in use. The third time, the build is refused.
- If both are opened, the build scripts run again under Landlock, unable to read the original. One that needs it fails, and the error says why.

The first fix used only Landlock, on every build. It missed macros, wrappers of the compiler, kernels without Landlock, and a script that carries on without the file. It led to
[review-265](review-tester-265-restricted-daemon.md) and [review-266](review-tester-266-harmless-script-refused.md).

## Test
In `supervision::patches`: `a_build_script_gets_the_patched_file_or_none_although_it_does_not_name_it`, `a_patch_of_a_file_that_a_macro_reads_from_the_real_tree_is_refused_every_time`,
`a_build_script_cannot_use_the_original_of_a_file_that_is_also_compiled` and `other_builds_that_read_the_real_tree_are_not_taken_for_this_one`.
`a_macro_cannot_use_the_original_of_a_file_that_is_also_compiled` is an expected failure for the rest.

## Cost
A package with a build script is compiled again for each patch, and twice if anything opens an original meanwhile. A patch of a file that the build never reads
is refused if some other program opens that file during three compilations in a row. The driver depends on the `landlock` crate.

## What is open
A file that is read both in the copy and in the real tree, by a macro, or by a script that Landlock cannot bind. If the user has no inotify watches left, every file counts as read in both places.
- A watch does not name the reader, and every other build opens the originals. Refusing each such build, or compiling it again from scratch, would stop or slow every `reprise zoo`.
- A private mount namespace could show the copies at the real paths. It was not built: a daemon such as sccache that started inside it would compile the planted bug into later builds of the
  real tree, one that started outside would not see the patch, and containers and several distributions refuse user namespaces.

**Review.** Three patched builds beside one of the tree each got their own patch, and no file of the tree changed. A changed file that a script read under the repository's root was refused. A file that a patch adds to a folder which a script lists there is missed with no error, as it was before, which is review-383. The changed test is stricter, since it no longer depends on Landlock. Of 23 builds that were killed part of the way, one left its slot with link errors until another patch was built; that did not repeat.
