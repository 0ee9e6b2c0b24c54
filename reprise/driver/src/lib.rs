//! Everything that is done with a build. It links neither the simulator nor any system.
//!
//! Each module uses only those before it:
//!
//! - [`file`](mod@file) saves files that must not be lost.
//! - [`runner`] compiles builds, runs them as child processes, and runs each seed twice.
//! - [`triage`] shrinks, groups and verifies failures, by editing plans and running them again.
//! - [`explain`] turns a failing run into a report and a page.
//! - [`untested`] says what passing runs have left out.
//! - [`test`](mod@test) runs seeds, stories and saved plans as `#[test]`s.

pub mod coverage;
pub mod explain;
pub mod file;
pub mod runner;
pub mod test;
pub mod triage;
pub mod untested;
