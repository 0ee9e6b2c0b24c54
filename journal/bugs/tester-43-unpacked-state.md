# tester-43: the state that CI uploads did not replay

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

After a round trip through a zip file, `replay` exited with 2: "Permission denied".

## Cause

The cache checked a build's contents, and not its mode.

## Fix

A build whose hash matches is made executable again.

## Test

`driver/tests/supervision/builds.rs`: `a_build_that_has_lost_its_permissions_runs_again`.

## Cost

None.

**Review.** A state directory that was moved, with read-only builds, replayed its finding.
