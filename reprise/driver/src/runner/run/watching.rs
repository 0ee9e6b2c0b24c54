//! Runs in a process that notes which code they reach.

use super::process::{Process, misunderstood};
use super::{Input, RunError, Runner};
use reprise_plan::protocol::{Reply, Request, Tracing};
use reprise_plan::{FunctionShape, Plan};
use std::collections::BTreeSet;
use std::ops::Range;

/// Ranges of addresses, for each file of a build's code.
pub(crate) type Code = Vec<Vec<Range<u64>>>;

impl Runner {
    /// The addresses in the build at which it holds executables and libraries.
    pub(crate) fn guest_files(&mut self) -> Result<Vec<Range<u64>>, RunError> {
        match self.query(&Request::GuestFiles)? {
            Reply::GuestFiles(places) => Ok(places),
            _ => Err(misunderstood("it did not answer with its files")),
        }
    }

    /// Their functions, with the sites of those that have the `detailed` shapes.
    pub(crate) fn functions(&mut self, detailed: &[u64]) -> Result<Vec<FunctionShape>, RunError> {
        match self.query(&Request::Functions(detailed.into()))? {
            Reply::Functions(functions) => Ok(functions),
            _ => Err(misunderstood("it did not answer with its functions")),
        }
    }

    /// The shapes of the functions that run in any of these plans.
    pub(crate) fn shapes_that_run(&mut self, plans: &[Plan]) -> Result<BTreeSet<u64>, RunError> {
        let mut functions = self.functions(&[])?;
        functions.retain(|function| !function.code.is_empty());
        let mut watched = vec![Vec::new(); self.guest_files()?.len()];
        for function in &functions {
            let file = watched.get_mut(function.file_number);
            file.ok_or_else(|| misunderstood("a function is in no file"))?
                .push(function.code.clone());
        }
        let (mut ran, _) = self.watch(watched, plans.iter().map(Input::Plan))?;
        ran.iter_mut().for_each(|ranges| ranges.sort_by_key(|range| range.start));
        let has_run = |FunctionShape { file_number, code, .. }: &&FunctionShape| {
            let ranges = ran.get(*file_number).map_or(&[][..], Vec::as_slice);
            let next = ranges.get(ranges.partition_point(|range| range.end <= code.start));
            next.is_some_and(|range| range.start < code.end)
        };
        Ok(functions.iter().filter(has_run).map(|function| function.shape).collect())
    }

    /// Runs inputs in one new process, until they end or the process does. Returns the part of
    /// `watched` that ran, and how many of the runs that covers.
    pub(crate) fn watch<'a>(
        &self,
        watched: Code,
        inputs: impl Iterator<Item = Input<'a>>,
    ) -> Result<(Code, u64), RunError> {
        let mut process = self.start(0)?;
        let (mut ran, mut runs) = (what_ran(&mut process, &Request::Watch(watched))?, 0);
        for input in inputs {
            let request = Request::Run(input.subject(), Tracing::Off, self.limits);
            match process.ask(&request, &mut |_| Ok(()))? {
                Some(Reply::Finished { is_cluttered, .. }) => {
                    let new = what_ran(&mut process, &Request::Ran)?;
                    ran.iter_mut().zip(new).for_each(|(ran, new)| ran.extend(new));
                    runs += 1;
                    if is_cluttered {
                        break;
                    }
                }
                // A corpus may hold plans from before a setting or a probe was removed.
                Some(Reply::Refused(_)) => {}
                _ => break,
            }
        }
        Ok((ran, runs))
    }
}

fn what_ran(process: &mut Process, request: &Request<'_>) -> Result<Code, RunError> {
    match process.ask(request, &mut |_| Ok(()))? {
        Some(Reply::Ran(code)) => Ok(code),
        Some(Reply::Refused(error)) => Err(error.into()),
        _ => Err(misunderstood("it did not say what has run")),
    }
}
