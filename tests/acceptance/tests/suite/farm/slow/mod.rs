//! The farm's tests that take minutes.

mod durability;
mod lab;
mod service;
mod team;
