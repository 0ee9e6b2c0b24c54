//! Checking programs by what they print and how they end.

pub mod assertions;
pub mod computations;
pub mod disk_model;
mod exceptions;
pub mod exits;
pub mod flushing;
pub mod left_out;
pub mod liveness;
mod logged;
pub mod service;
pub mod steps;
pub mod stray_lines;
pub mod threads;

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
