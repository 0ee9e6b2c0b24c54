# review-174: a build script could read the unpatched file (fixed in part)

## How it showed
A build script copied a source file that it found by an absolute path, or under `git rev-parse --show-toplevel`. `build --patch` exited with 0, and gave the unpatched program.
A script that read the copy's file without naming it kept what an earlier patch had put there.

## Cause
Nothing tells the driver what a script reads, unless the script prints `rerun-if-changed` for it.

## Fix
In a workspace with a build script, Landlock keeps cargo and its children from reading the originals of the patched files, so such a script fails, and the error says why. The workspace's scripts run again whenever the patches differ.
Watching the real file would mistake an editor, or another build, for the script. Mounting the copy over it needs namespaces, and would leave patched code in cargo's cache under the real path.

## Test
`supervision::patches::a_build_script_gets_the_patched_file_or_none_although_it_does_not_name_it`. `tests/audit/run review-174` is an expected failure for the rest.

## Cost
A package with a build script is compiled again for each patch. During such a build `TMPDIR` is in the slot, and new files directly in the folders around a patched file cannot be read. The driver depends on the `landlock` crate.
Still open: kernels without Landlock or before 5.19; a wrapper of rustc, or sccache around a C compiler, whose daemon would stay restricted; procedural macros; and a script that carries on when the file cannot be read.

**Review.** Patched builds worked, and did not run their script a second time, with a script that runs `cc`, `ar`, `mktemp`, `git describe --dirty` or `git status`, with the target directory inside or outside the tree, with `RUSTC_WRAPPER`, as a user other than root, and with Landlock refused by seccomp. The audit's scripts for tester-1, 2, 3, 8, 9 and 10 hold.
It led to [review-265](bug-review-tester-265-restricted-daemon.md) and [review-266](bug-review-tester-266-harmless-script-refused.md).
