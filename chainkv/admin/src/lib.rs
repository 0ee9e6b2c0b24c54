//! What `chainkv status` and `chainkv recover` ask, decide and say.
//!
//! Each command is an `async` function over a [`Console`]. The `chainkv` program gives it sockets and
//! a terminal, and the simulator gives it simulated clients, so hunts test the code that operators run.

mod console;
pub mod recover;
pub mod report;
mod status;

pub use console::{CallError, Console};
pub use status::{Status, Survey};
