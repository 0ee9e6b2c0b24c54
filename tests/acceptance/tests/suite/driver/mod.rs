//! The `reprise` program on one machine.

mod bad_input;
mod builds;
mod commands;
mod findings;
mod leaks;
mod reference;
mod replay;
mod state;
