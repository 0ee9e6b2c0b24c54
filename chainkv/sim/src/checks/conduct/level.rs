//! Verifies that a node outside the chain says that it is level only if it nearly is. On that word
//! the chain is stopped to take it in, and stays stopped for as long as it copies.
//!
//! It may be level with another laggard now and then, so a few false claims are let pass.

use super::Scene;
use super::troubles::is_disturbed;
use crate::checks::economy::PROPERTY;
use chainkv_core::{Message, NODES, Settings};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use std::collections::VecDeque;

/// How many processes may make a false claim in one run.
const LIARS_MAX: usize = 4;

pub struct Level {
    /// A node judges by heartbeats of up to `silence_ms` ago, and stays level for a second.
    age_max: Span,
    /// For each of the last seconds, an index that had committed by then.
    committed: VecDeque<(Span, u64)>,
    /// Each false claim's event.
    pub claims: Vec<u64>,
    has_claimed: [bool; NODES],
}

impl Level {
    pub fn new(settings: &Settings) -> Level {
        let age_max = Span::millis(settings.silence_ms) + Span::secs(2);
        Level {
            age_max,
            committed: VecDeque::new(),
            claims: Vec::new(),
            has_claimed: [false; NODES],
        }
    }

    pub fn down(&mut self, node: NodeId) {
        self.has_claimed[node.index()] = false;
    }

    pub fn every_second(&mut self, scene: &Scene<'_>) {
        let now = scene.world.now();
        let lasts = scene.chains.intact().map(|node| scene.logs.last_index(node));
        self.committed.push_back((now, lasts.min().unwrap_or(0)));
        while self.committed.get(1).is_some_and(|&(at, _)| at + self.age_max <= now) {
            self.committed.pop_front();
        }
    }

    pub fn heartbeat(
        &mut self,
        scene: &Scene<'_>,
        node: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let Scene { world, chains, .. } = *scene;
        let (Some(&(then, index)), Some((chain, created))) =
            (self.committed.front(), chains.current())
        else {
            return Ok(());
        };
        let is_in_chain = chain.members.iter().any(|&it| it.node == node && chains.is_running(it));
        if is_in_chain || then < created.at || world.now() < then + self.age_max {
            return Ok(());
        }
        let Some(Message::Heartbeat(status)) = Message::decode(bytes) else { return Ok(()) };
        if !status.level
            || status.rank.index >= index
            || !chains.intact().any(|member| status.hears.contains(member))
            || is_disturbed(world, then)
            || std::mem::replace(&mut self.has_claimed[node.index()], true)
        {
            return Ok(());
        }
        self.claims.push(world.event_number());
        if self.claims.len() <= LIARS_MAX {
            return Ok(());
        }
        let summary = format!(
            "{node} says that it is level at #{}, though the chain had #{index} at {then}; \
             {LIARS_MAX} other processes made such claims",
            status.rank.index
        );
        let broken = Violation::new(PROPERTY.0, "a laggard claims to be level", summary);
        Err(Violation { nodes: vec![node], events: self.claims.clone(), ..broken })
    }
}
