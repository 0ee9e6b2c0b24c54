# verdict-17: a hunt passed on the old object of an edited C file

Found by the outside check of the local command.

## How it showed

With the `cc` crate, an edit of `src/rule.c` left the build's ID as it was.

## Cause

As for cargo, a script that printed only `rerun-if-env-changed` had no inputs. A header that a script does not name was missed too.

## Fix

The user's build scripts are traced, and each runs again when a path that it used would give another answer (`script_reads.rs`). A script that names no file also depends on its package, which holds without `ptrace`.

## Other options

The rule about the package alone misses C files beside the package, ignored ones, and scripts that name only some of their files.

## Cost

The user's scripts stop at each system call. One that names no file runs after any edit of its package. A file that only a procedural macro reads is still left to cargo.

## Test

`driver/tests/supervision/edits.rs`: its last three tests.
