//! Keeps a run going until its long computations are decided. See journal/hangs-by-evidence.md.

use reprise::{NodeId, Span};
use reprise_linux::{LongComputation, Report};

const WAIT_STEP: Span = Span::secs(1);
/// Longer than the kernel lets a loop with counted turns run, since it names such a loop better.
const WAIT_MAX: Span = Span::secs(60);

#[derive(Default)]
pub struct Computations {
    begun: Vec<(NodeId, LongComputation)>,
    waited: Span,
}

impl Computations {
    /// One that begins after the run was due to end is no part of it. Otherwise a system that
    /// computes all the time, and rightly, could never pass.
    pub fn begin(&mut self, node: NodeId, computation: &LongComputation) {
        self.begun.retain(|(_, it)| it.goes_on());
        if self.waited == Span::ZERO {
            self.begun.push((node, computation.clone()));
        }
    }

    /// Called if `liveness` judges the run. It would fail if a thread that mattered were stuck.
    pub fn excuse_idle_threads(&mut self) {
        self.begun.retain(|(_, it)| !it.may_be_idle);
    }

    /// How much longer a run that is due to end must go on.
    pub fn wait(&mut self) -> Option<Span> {
        self.undecided().filter(|_| self.waited < WAIT_MAX)?;
        self.begun.iter().for_each(|(_, it)| it.await_end());
        self.waited += WAIT_STEP;
        Some(WAIT_STEP)
    }

    pub fn undecided(&self) -> Option<(NodeId, Report)> {
        let (node, computation) = self.begun.iter().find(|(_, it)| it.goes_on())?;
        Some((*node, Report::StillComputing { stack: computation.stack.clone() }))
    }
}
