//! The `main` function of a build: one executable that holds the simulator and a system, and runs
//! plans for the driver.
//!
//! A build's package has one binary, which consists of [`main!`](crate::main!), and has an empty
//! `[package.metadata.reprise]` table by which the driver finds it.
//!
//! Runs happen on one thread, on which OS calls are trapped. The main thread is a watchdog for it.
//! After a panic, a hang or a forbidden call, the process reports the cause and exits.

mod channel;
mod counting;
mod coverage;
mod crash_report;
mod logging;
mod observer;
mod os_shim;
mod output;
mod recorder;
mod serve;
mod standalone;
mod sys;
mod system_calls;
mod train;
mod watchdog;

use crate::System;
use std::process::exit;

pub use coverage::Guests;
pub(crate) use serve::patches;
pub use serve::run_supervised;
pub use sys::Allocator;
pub(crate) use sys::with_escape;
pub(crate) use watchdog::{allow_resident_bytes, note_long_computation, run_out_of_memory};

/// Defines the `main` of a simulation's binary: `reprise::main!(MySystem);`.
///
/// It also installs the global allocator, which tests that only link the simulator do without.
#[macro_export]
macro_rules! main {
    ($system:ty) => {
        #[global_allocator]
        static ALLOCATOR: $crate::Allocator = $crate::Allocator;

        fn main() {
            // Read here, so that another salt recompiles only the binary.
            $crate::plan::fix_salt(option_env!("REPRISE_SALT"));
            $crate::main::<$system>()
        }
    };
}

const USAGE: &str = "\
This is a simulation build. It is usually run by `reprise`. By hand:

    BUILD run PLAN.json [EVENT]

runs a plan with no traps or watchdog, and prints the outcome. Given an event's number, it calls
`reprise_stop` just before that handler, for a debugger to break on.";

/// Runs system `S` as the command line asks. A binary that calls this itself, and not through
/// [`main!`](crate::main!), must make [`Allocator`] its global allocator.
pub fn main<S: System + 'static>() -> ! {
    // A run must not read the environment, even in a binary that has chosen no salt.
    reprise_plan::fix_salt(None);
    // Paths need not be text.
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let words: Vec<&str> = arguments.iter().map(|it| it.to_str().unwrap_or_default()).collect();
    logging::install();
    let result = match words[..] {
        ["serve", variant] => serve::serve::<S>(variant),
        ["train"] => train::train::<S>(),
        ["run", _] => standalone::run::<S>(arguments[1].as_ref(), None),
        ["run", _, event] => standalone::run::<S>(arguments[1].as_ref(), Some(event)),
        _ => Err(USAGE.into()),
    };
    exit(result.unwrap_or_else(|error| {
        eprintln!("{error}");
        2
    }))
}

/// A command's exit status, or why it could not do its job.
type Status = Result<i32, Box<dyn std::error::Error>>;
