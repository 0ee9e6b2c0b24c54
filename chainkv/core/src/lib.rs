//! chainkv's decisions, free of IO.

#![no_std]

extern crate alloc;

pub mod engine;
