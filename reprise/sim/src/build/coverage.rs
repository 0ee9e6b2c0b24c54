//! Answers the driver's questions about which code has run.

use super::sys;
use crate::System;
use reprise_plan::protocol::Reply;
use reprise_plan::{FunctionShape, PlanError};
use std::ops::Range;

/// The executables and libraries that a system runs in place of handlers of its own.
#[doc(hidden)]
pub trait Guests {
    /// Their files, which lie in the build's own memory.
    fn files(&self) -> Vec<&'static [u8]>;
    /// From now on, notes which of these ranges of each file's code run.
    fn watch(&self, ranges: Vec<Vec<Range<u64>>>);
    /// For each file, the watched code that has run since the last call.
    fn take_code_that_ran(&self) -> Vec<Vec<Range<u64>>>;
    /// Their functions, with the sites of those that have the `detailed` shapes.
    fn functions(&self, detailed: Vec<u64>) -> Vec<FunctionShape>;
}

pub fn guest_files<S: System>() -> Reply<'static> {
    let place = |file: &[u8]| {
        let start = file.as_ptr().addr() as u64 - sys::load_address();
        start..start + file.len() as u64
    };
    Reply::GuestFiles(S::guests().iter().flat_map(|it| it.files()).map(place).collect())
}

pub fn watch<S: System>(ranges: Vec<Vec<Range<u64>>>) -> Result<Reply<'static>, PlanError> {
    match S::guests() {
        Some(guests) => guests.watch(ranges),
        None if sys::watch_code(&ranges.concat()) => {}
        None => return Err(PlanError::new(".", "this process cannot change its own code")),
    }
    Ok(take_code_that_ran::<S>())
}

pub fn take_code_that_ran<S: System>() -> Reply<'static> {
    Reply::Ran(
        S::guests().map_or_else(|| vec![sys::take_code_that_ran()], |it| it.take_code_that_ran()),
    )
}
