//! The driver as a user meets it, against real builds of the testbed.

mod bad_input;
mod corpus;
mod excuses;
mod explaining;
mod findings;
mod gate;
mod guided;
mod hunting;
mod ignoring;
mod lines;
mod rechecks;
mod replaying;
mod starting;
mod stopping;
mod triaging;
mod verdicts;
mod workdir;
mod zoo;
