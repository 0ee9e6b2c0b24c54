# A build must follow contents, not dates

**Problem.** The audit put a source file back with `cp -p`, and got the last build again. Cargo rebuilds only
for a file that is newer than its output. So `verify` could say "fixed" of a bug that had just been restored. An
older tuning, put back in the same way, gave an ID that no other checkout of that source would give.

| Option | For and against |
|---|---|
| Cargo's own `-Zchecksum-freshness` | Unstable. `RUSTC_BOOTSTRAP` would unlock it, but build scripts notice that and compile other code. |
| Always build in a copy, as for patches | That copy is kept by contents already. But it lacks ignored files, and only links to neighbouring crates. |
| Touch the files that changed | It writes to the user's tree, and upsets their own builds. |
| `cargo clean` a package when a digest of its folder changes | An edit to a test would rebuild the library, and an included file elsewhere would be missed. |
| **Delete the outputs of each step whose inputs have other contents** | After an ordinary edit, those are the steps that cargo would redo anyway. |

Only the last was built. The compiler's `.d` files and build scripts' `rerun-if-changed` lines say exactly what
each step read. An unchanged chainkv took 0.53, 0.50 and 0.68 s to build, against 0.56, 0.61 and 0.64 before.

**When the digests are written matters.** If only after a success, a failed or killed build leaves outputs of
contents that were never recorded, and undoing the edit would keep them. So they are written before cargo starts, and
again afterwards for inputs that are new. A file that was touched while cargo ran is left out the second time, by its
status-change time, which no tool sets back, and so counts as changed.

**Left.** A procedural macro that reads a file without telling the compiler is invisible to cargo and to us.
Downloaded and vendored crates are not hashed. The driver and the server are built by plain cargo, and go by dates.
