# verdict-11: a patched build lacked files that match `.gitignore`

Found by the outside check of the local command.

## How it showed

`build*` matched `build.rs`, so `verify` called a patch of one comment `fixed`.

## Cause

The copy was made by the ignore rules alone.

## Fix

The copy also has what git tracks, and each package's manifest and first files. If the traced compilation looks in vain for anything else that the real tree has, that is added and the user's crates are compiled again.

## Other options

Copying every ignored file would bring old objects, with which make might not compile the patch. So nothing is added that the build has made for itself.

## Cost

A patched build that needs an untracked, ignored file compiles the user's crates twice.

## Test

`driver/tests/supervision/patches.rs`: `a_patched_build_has_the_ignored_files_that_it_uses_and_no_others`.
