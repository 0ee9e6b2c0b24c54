//! Doubts a crash that a dead process's code could explain.
//!
//! A killed node's handler runs on to its end, and then its destructors run. A real machine does
//! neither. The simulator ignores a panic or a forbidden call there, but some things end the run.

use reprise_plan::Departure;
use reprise_plan::protocol::{Cause, CrashReport, DeadCode};

/// How the standard library's panics name a lock or a `RefCell` that was left behind.
const LEFT_BEHIND: [&str; 4] =
    ["PoisonError", "been poisoned", "already borrowed", "already mutably borrowed"];

/// The departure from a real machine that may have caused this crash.
pub fn departure(crash: &CrashReport<'_>) -> Option<Departure> {
    let met_a_lock = match crash.cause {
        Cause::Blocked => true,
        Cause::Panic => LEFT_BEHIND.iter().any(|words| crash.detail.contains(words)),
        _ => false,
    };
    match crash.dead_code {
        DeadCode::Running => Some(Departure::new(
            "a dead process's code ended the run",
            "The process had died already, and a real machine would not have run this code. Return \
             after `Host::exit`, and let destructors end without waiting.",
        )),
        DeadCode::LeftEarly if met_a_lock => Some(Departure::new(
            "a dead process may have left a static locked",
            "A dead process's code did not return, and a static lock that it held outlives it only \
             in simulation. Return after `Host::exit`, or keep the lock in the node.",
        )),
        DeadCode::LeftEarly | DeadCode::Returned => None,
    }
}
