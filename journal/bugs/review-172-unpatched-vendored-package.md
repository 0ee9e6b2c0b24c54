# review-172: a patch of a vendored package could have no effect

Found by a review of the fixes that followed the audit.

## How it showed
`build --patch` exited with 0 and gave the unpatched program, if cargo's configuration named `vendor` by an absolute path, or was ignored by git and so not copied.

## Cause
Cargo then reads the real `vendor`. The check for that went by cargo's list of inputs, which leaves out vendored packages.

## Fix
The folders of downloaded packages are checked too, and the build is refused.

## Test
`supervision::patches::each_patch_and_each_edit_of_a_vendored_package_is_compiled`.

## Cost
None seen.

**Review.** `vendor` named by an absolute path, through an absolute link, and in `[patch]` were each refused. Through a relative link the patch was compiled.
