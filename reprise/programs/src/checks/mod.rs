//! Checking programs by what they print and how they end.

pub mod assertions;
pub mod computations;
pub mod departures;
pub mod dependencies;
pub mod disk_model;
mod exceptions;
mod excuses;
pub mod exits;
pub mod flushing;
pub mod guidance;
pub mod keys;
pub mod liveness;
mod logged;
mod logs;
mod panics;
pub mod recovery;
pub mod replies;
pub mod sanitizers;
pub mod service;
pub mod steps;
pub mod stops;
pub mod stray_lines;
pub mod threads;
mod wording;

use reprise::{Inspector, NodeId, Violation};

/// A violation that one machine shows in the present event.
fn violation_on(world: &dyn Inspector, node: NodeId, violation: Violation) -> Violation {
    Violation {
        nodes: vec![node],
        events: vec![world.event_number()],
        at: Some(world.now()),
        ..violation
    }
}
