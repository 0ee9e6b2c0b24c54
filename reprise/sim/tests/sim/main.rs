//! The simulator, seen from a system that runs inside it.

mod aiming;
mod clocks;
mod coincidences;
mod connections;
mod determinism;
mod disks;
mod inputs;
mod io_errors;
mod lab;
mod machines;
mod network;
mod operators;
mod processes;
mod quiet;
mod random_calls;
mod rates;
mod reads;
mod real_host;
mod reporting;
mod service;
mod shortages;
mod specialists;
mod tcp;
mod ticker;
mod variants;
mod waits;
