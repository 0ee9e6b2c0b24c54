# review-174: a build script can read the unpatched file (open)

## How it showed
A build script copied a source file that it found by an absolute path, or under `git rev-parse --show-toplevel`. `build --patch` exited with 0, and gave the unpatched program.

## Cause
Nothing tells the driver what a script reads, unless the script prints `rerun-if-changed` for it. If it does, the build is refused.

## Fix
None was tried. Watching the real file would mistake an editor, or another build, for the script. Mounting the copy over the real tree needs user namespaces, which a local build does not otherwise.

## Test
`tests/audit/run review-174`, an expected failure.

## Cost
A planted bug in such a file is not found. The real tree is not changed.
