//! Whether nodes stop when they are asked to. See journal/sigterm-then-sigkill.md.
//!
//! Faults may hold up any one stop, so it is the hunt that judges these.

use crate::loaded::loaded;
use reprise::{NodeId, Span};
use reprise_plan::Catalog;
use std::collections::BTreeMap;

/// So many times a node is looked at before SIGKILL is due.
const LOOKS: u64 = 32;

#[derive(Default)]
pub struct Stops {
    /// At how many looks in a row each node that is stopping had no client to wait for.
    slow_looks: BTreeMap<NodeId, u64>,
    pub statistics: BTreeMap<String, u64>,
}

pub fn look_every() -> Span {
    (loaded().description.kill_after / LOOKS).max(Span::micros(1))
}

impl Stops {
    pub fn look(&mut self, node: NodeId, is_slow: bool) {
        let looks = self.slow_looks.entry(node).or_default();
        *looks = if is_slow { *looks + 1 } else { 0 };
    }

    /// Whether a run that ended now would not show how a stop turns out.
    pub fn is_undecided(&self) -> bool {
        self.slow_looks.values().any(|&looks| looks > 0)
    }

    pub fn end(&mut self, node: NodeId, was_killed: bool) {
        let description = &loaded().description;
        let kind = match self.slow_looks.remove(&node) {
            Some(_) if !was_killed => Catalog::FINISHED_STOP,
            Some(looks) if looks > LOOKS / 2 => Catalog::FAILED_STOP,
            _ => return,
        };
        let program =
            description.machines[node.index()].programs[0].rsplit('/').next().unwrap_or_default();
        if !description.may_not_reach.iter().any(|it| it == program) {
            self.statistics.insert(format!("{kind}{program}"), 1);
        }
    }
}
