//! The acceptance tests. `docs/promises.md` says which promise each one checks.
//!
//! They know the programs only by their command lines, files and sockets. They need root (or
//! `sudo`) and the packages that `scripts/test` installs.

mod driver;
mod farm;
mod store;
mod support;
