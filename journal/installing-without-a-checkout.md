# Installing without a checkout

**The problem.** Both ways of installing had been built, and neither had been tried as a new user would.

Each trial ran as an ordinary user with an empty home, who could not read the folder in which the release was compiled. The repository's URL was that of a bare clone, with `file://`.
Times are CPU seconds on a machine with a load of over 100.

| Way | What was done | Result |
|---|---|---|
| Release archive, 40 MB, made in 2,020 s | With no Rust on the path: unpack, and hunt the README's Redis. | In 46 s, a server that does not start after a torn write. It shrank from 32 faults to 1, and was explained and replayed. |
| `cargo install --git`, 1,230 s | `reprise init ids`, and a commit. A second user cloned that, ran `cargo test` (420 s), removed a sync, and hunted with the archive's driver. | A repeated ID, explained by one power cut and the rename that it lost |

## What we stumbled on

| Stumble | Change |
|---|---|
| The explanation of Redis's failed start quoted six harmless lines, and had no room for the last, which named the error. | With no line that looks like an error, the last one comes first. |
| A release's `init` wrote no lock file, so the package got versions that nobody had tested. It also named a tutorial that was not there. | The archive has `Cargo.lock`, and `init` takes both from beside the program. |
| The manual sends its reader to `examples/` and `deploy/`, which the archive lacked. | It has them. |
| With `reprise` alone copied to another folder, `--system` asked for a checkout. | It first names `reprise-runtime`. |
| `reprise hunt` beside `reprise.toml` asked for a cargo workspace. | It also names `--system`. |
| `cargo test --locked` fails in a package that was committed before its first build. | None: the first build adds five entries to the lock file, and keeps every other version. |

Not tried: `hunt --system` after `cargo install --git`, a real remote, and another C library.

## From the packaged crates, and from git

The packaged crates and their dependencies stood in for a registry, as a directory source with its own `CARGO_HOME`. The clone that they were made in was deleted. Each install used `--debug`, to save time, and was tried once.

| Way | Result |
|---|---|
| `cargo install reprise-cli` | In an empty repository, `init --system` described the manual's server, with pyenv's shim as its Python. `hunt` compiled the simulator from the unpacked `reprise-programs`, and found the server's bug in 3 of 4 seeds, for 700 core-seconds in all. |
| `cargo install --git`, from a bare clone | `init --system` worked. `hunt` was still compiling the simulator when the trial had to be stopped, so a run after such an install is still not shown. |
