# tester-10: `--patch` could silently give the unpatched program

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

Exit 0 and an unpatched build, if the file was in a dependency named by an absolute path, or behind an absolute link, or if the patch
changed `rustflags`.

## Cause

Such paths led from the copy back to the real tree. The manifests and cargo's configuration were read from the real tree.

## Fix

Manifests are read from the copy, and absolute links into the workspace are turned into it. A build is refused if one of its inputs or
packages is the original of a patched file. A patch of cargo's configuration or of the toolchain file is refused, since cargo also reads
those from the folders around the copy.

## Test

`driver/tests/supervision/patches.rs`: its last three tests.

## Cost

One more `cargo metadata` for each patched build. A patch can no longer change `.cargo/config.toml` or `rust-toolchain.toml`.

**Review.** Tried an absolute `#[path]`, an absolute link to a folder, a neighbour that depends on or includes the patched file, and a build script's input. Each was patched or refused. A second patch of a vendored package had no effect: see [review-tester-2](review-tester-2-stale-vendored-packages.md). A later review found [review-172](review-172-unpatched-vendored-package.md) and [review-174](review-174-build-script-reads-the-real-tree.md).
