# review-tester-2: edits and patches of vendored packages were not compiled

Found by a review of the fixes that followed the audit.

## How it showed
In a workspace with a `vendor/` directory, an edit there left the build unchanged, and a second patch of one file gave the first patch's
program. Both exited with 0.

## Cause
Cargo takes a registry's packages to be constant, even if they are vendored. So did the driver's own check of contents.

## Fix
Only packages in cargo's home are left out of that check.

## Test
`driver/tests/supervision/patches.rs`: `each_patch_and_each_edit_of_a_vendored_package_is_compiled`.

## Cost
Each build reads the vendored sources that it uses twice more. Cargo refuses an edit that contradicts a package's `.cargo-checksum.json`.

**Review.** In a vendored package, these were all compiled: an edit of an included file that kept its size and time, two patches of it,
edits of a build script, and an edit of that script's input.
