//! Checked runs: one input is run in two processes, and the outcomes are compared.
//!
//! The two processes differ in environment, memory layout and history, so that a run which depends
//! on any of those gives a mismatch.

use super::crash::{MEMORY, SPIN, ran_out_of_memory};
use super::process::Sink;
use super::runner::{Attempt, FIRST, FRESH, SECOND, keep_being_killed};
use super::{Input, Run, RunError, Runner};
use reprise_plan::protocol::{Request, Tracing};
use reprise_plan::{FailureKind, IgnoredSymptom, Plan, Violation};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// One pass in so many is rerun as a failure would be.
const PASSES_PER_RERUN: u64 = 256;
/// One pass in so many has the very words of its trace compared, as every failure has.
const RUNS_PER_TEXT_COMPARISON: u64 = 512;

impl Runner {
    /// Runs twice and compares the whole outcomes. A failure, and a sample of passes, is also
    /// rerun with full tracing in a fresh process. A mismatch is located, and becomes the failure.
    pub fn check(&mut self, input: &Input<'_>) -> Result<Run, RunError> {
        // Two processes that ran the same seeds would share their history. So two take turns at the
        // first run, and a seed's two runs never follow the same run.
        self.checks += 1;
        let slots = [FIRST[self.checks % FIRST.len()], SECOND];
        let mut check = Check { runner: self, input, cost: Cost::default(), has_met_kills: false };
        let run = check.run(slots)?;
        let run = check.look_past_ignored_mismatch(run)?;
        let Cost { cpu, slowest, peak_memory } = check.cost;
        Ok(Run { cpu, slowest, peak_memory, ..run })
    }

    /// Begins the second run of this plan's check on another core, for a caller that has only one
    /// plan to check. The check then takes the time of one run.
    pub fn begin_second_run(&mut self, plan: &Plan) -> Result<(), RunError> {
        // A supervisor watches only the process whose reply is awaited.
        if self.build.supervisor.is_none() {
            let mut process = self.start(SECOND)?;
            let subject = Input::Plan(plan).subject();
            process.begin(&Request::Run(subject, Tracing::Off, self.first_limits()))?;
            self.processes[SECOND] = Some(process);
        }
        Ok(())
    }
}

/// A checked run in progress.
pub(super) struct Check<'a> {
    pub runner: &'a mut Runner,
    pub input: &'a Input<'a>,
    cost: Cost,
    has_met_kills: bool,
}

#[derive(Default)]
struct Cost {
    cpu: Duration,
    slowest: Duration,
    peak_memory: u64,
}

impl Check<'_> {
    fn run(&mut self, [here, there]: [usize; 2]) -> Result<Run, RunError> {
        let was_new = self.runner.needs_process(here);
        let first = self.attempt(here, Tracing::Off, &mut |_| Ok(()))?;
        if self.was_given_up(&first.run) {
            return Ok(first.run);
        }
        let compares_text = match &first.run.failure {
            Some(failure) => has_fixed_trace(failure),
            None => first.run.trace_hash.0.is_multiple_of(RUNS_PER_TEXT_COMPARISON),
        };
        let mut reruns = VecDeque::new();
        if first.run.outcome.is_some() {
            self.vary_history(there, was_new)?;
        }
        // A crash needs no other second run than the one in a fresh process. Tracing allocates too, so only
        // this run has its addresses in the opposite order, which executables cannot see.
        if first.run.outcome.is_some() && (self.runner.has_handlers || !compares_text) {
            reruns.push_back((there, Tracing::Off));
        }
        if compares_text {
            reruns.push_back((there, Tracing::Discard));
        }
        let is_sampled = first.run.trace_hash.0.is_multiple_of(PASSES_PER_RERUN);
        let is_replayed = first.run.failure.is_some() || is_sampled;
        if is_replayed {
            reruns.push_back((FRESH, Tracing::Discard));
        }

        // A run that changes a static variable for the first time is repeated in its process. It may
        // find what it left there. And filling a lazy variable allocates, so the order of heap
        // addresses is opposite only in two runs that both do without. That is of no use to
        // executables, for which it is enough that one run has met what other runs left.
        let mut may_repeat = first.leaked_statics || self.runner.has_handlers;
        let mut must_repeat_first = first.leaked_statics && self.runner.has_handlers;
        let mut texts = BTreeSet::new();
        while let Some((slot, tracing)) = reruns.pop_front() {
            let is_traced = !matches!(tracing, Tracing::Off);
            let rerun = self.attempt(slot, tracing, &mut |_| Ok(()))?;
            if !agree(&first.run, &rerun.run) {
                return self.disagreement(first, rerun);
            }
            texts.extend(is_traced.then(|| self.runner.recording(slot).text_hash()));
            if slot == there && rerun.leaked_statics && std::mem::take(&mut may_repeat) {
                reruns.push_front((there, Tracing::Off));
            } else if slot == there && std::mem::take(&mut must_repeat_first) {
                let repeated = self.attempt(here, Tracing::Off, &mut |_| Ok(()))?;
                if !agree(&repeated.run, &rerun.run) {
                    return self.disagreement(repeated, rerun);
                }
            }
        }
        if texts.len() > 1 {
            let failure = self.differing_text(there)?;
            return Ok(Run { failure: Some(failure), outcome: None, ..first.run });
        }
        Ok(Run { replayed: is_replayed, ..first.run })
    }

    /// A mismatch takes the place of a run's own failure. If the plan ignores the mismatch, that
    /// failure must show after all.
    fn look_past_ignored_mismatch(&mut self, run: Run) -> Result<Run, RunError> {
        let Some(failure) =
            run.failure.as_ref().filter(|it| it.kind == FailureKind::Nondeterminism)
        else {
            return Ok(run);
        };
        let report = match *self.input {
            Input::Plan(plan) => plan.report.clone(),
            Input::Seed { seed, profile } => self.runner.expand(seed, profile)?.report,
        };
        if !report.ignores(&failure.property, &failure.symptom) {
            return Ok(run);
        }
        let alone = self.attempt(FRESH, Tracing::Off, &mut |_| Ok(()))?.run;
        if alone.failure.is_some() {
            return Ok(alone);
        }
        // Its ignored violations must be examined too, since they may be another bug's.
        let outcome = alone.outcome.and_then(|mut outcome| {
            let Violation { property, symptom, .. } = outcome.ignored.take()?;
            outcome.also_ignored.insert(0, IgnoredSymptom { property, symptom });
            Some(outcome)
        });
        Ok(Run { outcome, ..run })
    }

    /// Whether a run may have been stopped for its CPU time, at a place that no other run would repeat.
    fn was_given_up(&self, run: &Run) -> bool {
        run.failure.as_ref().is_some_and(|it| it.kind == FailureKind::Unsupported)
            && run.cpu >= self.runner.limits.event_cpu_max()
    }

    fn disagreement(&mut self, first: Attempt, second: Attempt) -> Result<Run, RunError> {
        if self.was_given_up(&second.run) {
            return Ok(second.run);
        }
        // One run got past the place where the other's processes vanished, so those were killed.
        if first.has_vanished || second.has_vanished {
            if std::mem::replace(&mut self.has_met_kills, true) {
                return Err(keep_being_killed());
            }
            return self.run([0, 1]);
        }
        // A trapped OS call names the exact line of source, which a comparison cannot.
        match (is_trapped(&first.run), is_trapped(&second.run)) {
            (true, _) => Ok(first.run),
            (_, true) => Ok(second.run),
            _ => {
                let failure = self.locate(&first, &second)?;
                Ok(Run { failure: Some(failure), outcome: None, ..first.run })
            }
        }
    }

    pub fn attempt(
        &mut self,
        slot: usize,
        tracing: Tracing,
        sink: Sink<'_>,
    ) -> Result<Attempt, RunError> {
        let attempt = self.runner.attempt(slot, self.input, tracing, sink)?;
        self.cost.cpu += attempt.run.cpu;
        self.cost.slowest = self.cost.slowest.max(attempt.run.slowest);
        self.cost.peak_memory = self.cost.peak_memory.max(attempt.run.peak_memory);
        Ok(attempt)
    }

    /// Counts the CPU time of a run that was not an attempt.
    pub fn spend(&mut self, cpu: Duration) {
        self.cost.cpu += cpu;
    }
}

fn is_trapped(run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure.kind == FailureKind::Nondeterminism)
}

/// Whether a run that fails like this must have the same trace each time, word for word.
fn has_fixed_trace(failure: &reprise_plan::Failure) -> bool {
    failure.kind != FailureKind::Nondeterminism && !ran_out_of_memory(failure)
}

fn agree(first: &Run, second: &Run) -> bool {
    match (&first.outcome, &second.outcome, &first.failure, &second.failure) {
        (None, None, Some(one), Some(other)) => {
            let same_place = (first.trace_hash, first.events) == (second.trace_hash, second.events);
            // Tracing needs memory too, so a slow memory leak may reach the limit a few events sooner.
            ran_out_of_memory(one) && ran_out_of_memory(other)
                || crashes_agree([&one.property, &other.property], same_place)
        }
        (Some(one), Some(other), ..) => one == other,
        _ => false,
    }
}

fn crashes_agree(properties: [&str; 2], same_place: bool) -> bool {
    match properties {
        // Which limit stops a loop that allocates depends on the machine's speed.
        [MEMORY, SPIN] | [SPIN, MEMORY] => same_place,
        [one, other] => one == other && same_place,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handler_that_runs_away_is_no_leak_whichever_limit_stops_it() {
        assert!(crashes_agree([SPIN, MEMORY], true) && crashes_agree([MEMORY, SPIN], true));
        assert!(!crashes_agree([SPIN, MEMORY], false));
        assert!(!crashes_agree([SPIN, "panic"], true));
    }
}
