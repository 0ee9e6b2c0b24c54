# review-480: `--patch` was refused if it added a file to `tests/`

Found by the tester of review-383's fix, which had caused it.

## How it showed
In a package from `reprise init`, with no build script, a patch that added `tests/new.rs` exited with 2.

## Cause
Cargo seeks a workspace above the copy, reads the real package, and lists its folders of targets. The check took that for a build script that had missed the file.

## Fix
A package's `tests`, `examples`, `benches` and `src/bin` are not watched.

## Test
`patches::a_patch_may_add_a_file_where_cargo_looks_for_targets`, which failed without the fix.

## Cost
A build script that lists one of those four in the real tree misses an added file, as it did before review-383. The known issue review-174 says so.

**Review.** The original case now builds: a patch that changes a source file and adds one to `tests/`, `examples/`, `benches/` or `docs/`. Nothing else was tried.
