# review-345: `--patch` had no effect on a file that a macro reads from the copy

## How it showed
A procedural macro read a data file by a relative path. A second patch of that file gave the program of the first, and so did a patch of another file. Found by the author of review-174's second fix.

## Cause
The compiler does not list what a macro reads, so nothing was compiled again.

## Fix
If the compiler does not list a patched file, the workspace is compiled from scratch, but for downloaded packages and the tester's own. So is the slot's next build, and the one
after a compilation that failed or was killed.

## Test
`supervision::patches::a_macro_gets_each_patch_of_a_file_that_it_reads`.

## Cost
Those builds take longer. A patch of compiled sources costs nothing more. Without `--patch`, an edit of such a file goes unnoticed, as it does for cargo, unless a build script names it.
