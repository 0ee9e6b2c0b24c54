//! Finds the first event at which one plan's runs differ on two machines.
//!
//! A whole trace is too large to send, so the machines bisect it. Each compares its own run with
//! the hashes in the other's [`BisectStep`], and answers with hashes of a narrower range of events.
//! A run of a million events takes four steps.

use super::diff::show_both;
use super::{Input, Run, RunError, Runner};
use reprise_plan::{HandlerInfo, Plan, TraceEvent, TraceHash, TraceOptions};
use serde::{Deserialize, Serialize};

/// The property of a failure in which runs differed between machines.
pub const MACHINE_MISMATCH: &str = "machine";
const HASHES_MAX: usize = 1_024;

/// What one machine tells the other about its run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BisectStep {
    /// The runs agree before event `from`. After each `step` events from there, this machine's
    /// run had the next of these hashes.
    #[expect(missing_docs, reason = "the variant describes them")]
    Hashes { from: usize, step: usize, hashes: Vec<TraceHash> },
    /// The first event that differs, as it went on this machine.
    Event(Box<TraceEvent>),
    /// The answer: that event's handler, and how it went here ("one side") and there.
    #[expect(missing_docs, reason = "the variant describes them")]
    Found { handler: HandlerInfo, evidence: Vec<String> },
}

impl Runner {
    /// Makes this machine's step, given the other's latest if there is one. Also returns the run,
    /// by whose hash the caller can tell that this machine still behaves as before. There is no
    /// step if no event differs.
    pub fn next_bisect_step(
        &mut self,
        plan: &Plan,
        theirs: Option<&BisectStep>,
    ) -> Result<(Option<BisectStep>, Run), RunError> {
        let mut ours = Vec::new();
        let everything = TraceOptions::default();
        let run = self.trace(&Input::Plan(plan), &everything, |event| ours.push(event.hash))?;
        let hashes_from = |from: usize, length: usize| {
            let step = length.div_ceil(HASHES_MAX).max(1);
            let stretch = ours.get(from..ours.len().min(from.saturating_add(length)))?;
            let hashes = stretch.chunks_exact(step).filter_map(|chunk| chunk.last().copied());
            Some(BisectStep::Hashes { from, step, hashes: hashes.collect() })
        };
        let bisect_step = match theirs {
            None => hashes_from(0, ours.len()),
            Some(&BisectStep::Hashes { from, step, ref hashes }) => {
                let step = step.clamp(1, ours.len().max(1));
                let at_same_events = ours.iter().skip(from).skip(step - 1).step_by(step);
                let agreed = at_same_events.zip(hashes).take_while(|(a, b)| a == b).count();
                let from = from.saturating_add(agreed * step);
                match step {
                    1 => self
                        .event(plan, from as u64)?
                        .map(|event| BisectStep::Event(Box::new(event))),
                    _ => hashes_from(from, step),
                }
            }
            Some(BisectStep::Event(theirs)) => self.event(plan, theirs.number)?.map(|ours| {
                let evidence = show_both(&ours, theirs);
                let TraceEvent { number, at, actor, kind, label, cause, .. } = ours;
                let handler = HandlerInfo { number, at, actor, kind, label, cause };
                BisectStep::Found { handler, evidence }
            }),
            Some(BisectStep::Found { .. }) => theirs.cloned(),
        };
        Ok((bisect_step, run))
    }

    fn event(&mut self, plan: &Plan, number: u64) -> Result<Option<TraceEvent>, RunError> {
        let (options, mut found) = (TraceOptions { bytes: true, ..TraceOptions::default() }, None);
        self.trace(&Input::Plan(plan), &options, |event| {
            if event.number == number {
                found = Some(event);
            }
        })?;
        Ok(found)
    }
}
