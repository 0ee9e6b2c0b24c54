//! The checker against an independent one, and against histories whose fault is known.

mod bank;
mod jepsen;
mod simulated;
mod stories;
