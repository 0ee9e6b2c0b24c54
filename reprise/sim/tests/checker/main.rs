//! The checker against an independent one, and against histories whose fault is known.

mod bank;
mod branches;
mod brute_force;
mod given_up;
mod hard;
mod jepsen;
mod simulated;
mod stories;
