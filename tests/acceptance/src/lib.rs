//! Checks reprise and chainkv from outside, through real processes and sockets. It depends on no
//! other crate of this workspace, so that it cannot share their mistakes.
//!
//! The library holds the long campaigns, which the programs in `bin/` run on one machine or on
//! many. The tests are in `tests/suite`, and `docs/promises.md` says what each one checks.

pub mod farm;
pub mod store;
pub mod support;
