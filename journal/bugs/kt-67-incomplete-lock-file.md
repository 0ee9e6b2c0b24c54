# `init` wrote a lock file that `--locked` refuses

**Found by** the outside reading of the project's own records.

**How it showed.** `cargo test --locked` failed in a package that was committed before its first build.

**Cause.** The file was a copy of reprise's own.

**Fix.** `init` has cargo complete it, which changes no version.

**Cost, and what is left.** It may use the network. If that fails, it says to build before committing.

**Test.** `the_lock_file_is_complete_before_the_first_build`.
