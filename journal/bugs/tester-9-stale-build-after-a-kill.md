# tester-9: a killed driver left a stale build behind

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

The driver was killed while a fix compiled, and the buggy file was put back with its old date. The next `hunt` passed, and `verify` said
`fixed`.

## Cause

Cargo outlived the driver, but the slot's lock did not. The next driver deleted the stale outputs, and the old cargo then wrote them again.

## Fix

Cargo and all its descendants inherit the lock, so the slot is taken until the last has ended, whichever was killed. After a normal end the
driver unlocks it for all. A marker file shows that nobody saw a compilation end, and any input that was touched since is then compiled
again.

## Test

`driver/tests/supervision/edits.rs`: `what_outlives_a_killed_compilation_keeps_others_out_of_its_directory`.

## Cost

A command waits for a killed driver's compilation, and says so after ten seconds. A daemon that such a compilation started, as a compiler's
cache does, keeps the slot until it ends. Compiling needs `sh`.

**Review.** Killed the driver alone, its whole group, and a patched build, while a build script ran, and put a file back with an old date. No build was stale.
