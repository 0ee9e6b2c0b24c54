//! Times each link by the pings of the last second or so. One that has no answer counts with its age, so a
//! single mean shows a link that is slow, one that is slow now and then, and one that loses messages.

use crate::NODES;
use crate::chain::NodeSet;
use crate::protocol::timeouts::{TRIAL_MEMORY, TRIAL_PERIOD};
use alloc::collections::VecDeque;
use reprise_host::{Instant, NodeId, Span};

#[derive(Default)]
pub(in crate::protocol) struct Trials(VecDeque<Trial>);

struct Trial {
    ping: u64,
    sent_at: Instant,
    asked: NodeSet,
    took: [Option<Span>; NODES],
}

impl Trials {
    /// Pings that come faster than [`TRIAL_PERIOD`] are left out, so that no moment outweighs the rest.
    pub(in crate::protocol) fn sent(&mut self, ping: u64, asked: NodeSet, now: Instant) {
        if self.0.back().is_none_or(|last| now.since(last.sent_at) >= TRIAL_PERIOD * 3 / 4) {
            self.0.push_back(Trial { ping, sent_at: now, asked, took: [None; NODES] });
        }
    }

    pub(in crate::protocol) fn answered(&mut self, from: NodeId, ping: u64, now: Instant) {
        if let Some(trial) = self.0.iter_mut().find(|trial| trial.ping == ping) {
            trial.took[from.index()].get_or_insert(now.since(trial.sent_at));
        }
    }

    /// Forgets what is old, and what was asked of a node that has since fallen silent.
    pub(super) fn tick(&mut self, heard: NodeSet, now: Instant) {
        self.0.retain(|trial| now.since(trial.sent_at) < TRIAL_MEMORY);
        for trial in &mut self.0 {
            trial.asked = trial.asked.iter().filter(|&node| heard.contains(node)).collect();
        }
    }

    /// The quicker of the last two that this peer has answered.
    pub(super) fn quickest_lately(&self, peer: NodeId) -> Option<Span> {
        self.0.iter().rev().filter_map(|trial| trial.took[peer.index()]).take(2).min()
    }

    /// The mean round trip, less what is `excused` of each. Trials that were not made count as quick.
    pub(super) fn mean(&self, peer: NodeId, excused: Span, now: Instant) -> Span {
        let made = self.0.iter().filter(|trial| trial.asked.contains(peer));
        let times = made.map(|trial| trial.took[peer.index()].unwrap_or(now.since(trial.sent_at)));
        let total = times.fold(Span::ZERO, |total, took| total + took.saturating_sub(excused));
        total / (TRIAL_MEMORY.as_micros() / TRIAL_PERIOD.as_micros())
    }
}
