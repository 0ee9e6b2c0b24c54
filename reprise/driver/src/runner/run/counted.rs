//! Judges a slow handler by its work, which is the same on every machine, and not by its time.
//!
//! A build stops a run as soon as a handler is slow enough that it might pass the limit. The run is
//! then made with its work counted, which takes a few times as long. That is always done untraced
//! and in a fresh process, so that the count depends on nothing else. The run that was asked for is
//! then made again, and told the verdict.

use super::crash::SPIN;
use super::process::Sink;
use super::runner::{Attempt, FRESH};
use super::{Input, Run, RunError, Runner};
use reprise_plan::protocol::{Counting, Limits, Precedent, Tracing};
use reprise_plan::{Failure, FailureKind};
use std::collections::VecDeque;
use std::time::Duration;

/// Enough for the runs of one check, and for the others that come between them.
const REMEMBERED_MAX: usize = 4;

/// The latest counted runs, each with a hash of its input and limits.
#[derive(Debug, Default)]
pub(super) struct CountedRuns(VecDeque<(blake3::Hash, Run)>);

impl Runner {
    /// The limits of a run whose work has not been counted.
    pub(super) fn first_limits(&self) -> Limits {
        match self.has_handlers {
            true => Limits { counting: Counting::OnDemand, ..self.limits },
            false => self.limits,
        }
    }

    /// Makes a run of handlers, whose `spin`, or lack of one, goes by the count.
    pub(super) fn attempt_counted(
        &mut self,
        slot: usize,
        input: &Input<'_>,
        tracing: Tracing,
        sink: Sink<'_>,
    ) -> Result<Attempt, RunError> {
        let (mut delivered, mut spent) = (0u64, Duration::ZERO);
        let mut known = self.counted.0.iter();
        let counted = match known.find(|(key, _)| *key == self.key(input)) {
            Some((_, counted)) => counted.clone(),
            None => {
                let limits = self.first_limits();
                let first =
                    self.attempt_within(limits, slot, input, tracing.clone(), &mut |line| {
                        delivered += 1;
                        sink(line)
                    })?;
                if !first.needs_count {
                    return Ok(first);
                }
                let counted = self.count(input)?;
                spent = first.run.cpu + counted.cpu;
                counted
            }
        };

        let counting = Counting::Done { cpu_ms: counted.cpu.as_millis() as u64 };
        let precedent = if is_stopped(&counted) {
            Precedent::SpunAt(counted.events)
        } else {
            Precedent::InTime
        };
        let limits = Limits { precedent, counting, ..self.limits };
        let mut attempt = self.attempt_within(limits, slot, input, tracing, &mut |line| {
            let is_new = delivered == 0;
            delivered = delivered.saturating_sub(1);
            if is_new { sink(line) } else { Ok(()) }
        })?;
        // Only the counted run was stopped at a fixed place, and looked for the loop.
        let run = &mut attempt.run;
        if is_stopped(run) && is_stopped(&counted) && run.trace_hash == counted.trace_hash {
            run.failure = counted.failure;
        }
        run.cpu += spent;
        Ok(attempt)
    }

    fn count(&mut self, input: &Input<'_>) -> Result<Run, RunError> {
        let limits = Limits { counting: Counting::Now, ..self.limits };
        // A check may still need that process's recording.
        let former = self.processes[FRESH].take();
        let attempt = self.attempt_within(limits, FRESH, input, Tracing::Off, &mut |_| Ok(()));
        self.processes[FRESH] = former;
        let run = attempt?.run;
        self.counted.0.truncate(REMEMBERED_MAX - 1);
        self.counted.0.push_front((self.key(input), run.clone()));
        Ok(run)
    }

    fn key(&self, input: &Input<'_>) -> blake3::Hash {
        blake3::hash(
            &serde_json::to_vec(&(input.subject(), self.limits)).expect("it is plain data"),
        )
    }
}

/// Whether a handler reached the limit on work, or was given up before that.
fn is_stopped(run: &Run) -> bool {
    let is_limit = |it: &Failure| it.property == SPIN || it.kind == FailureKind::Unsupported;
    run.outcome.is_none() && run.failure.as_ref().is_some_and(is_limit)
}
