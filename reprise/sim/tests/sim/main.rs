//! The simulator, seen from a system that runs inside it.

mod clocks;
mod connections;
mod determinism;
mod disks;
mod inputs;
mod lab;
mod network;
mod processes;
mod reads;
mod reporting;
mod tcp;
mod ticker;
