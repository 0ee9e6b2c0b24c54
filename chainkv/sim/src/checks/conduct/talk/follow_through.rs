//! Verifies that, where no fault is in the way, what was begun is carried through: a proposal with
//! a quorum starts a chain, one order to recover is enough, and a node that has caught up under
//! load says so. Trying again hides a failure of all three.
//!
//! Only brisk runs are judged.

use super::hearsay::Hearsay;
use crate::checks::conduct::Scene;
use crate::checks::conduct::troubles::is_disturbed;
use crate::checks::{economy, liveness};
use chainkv_core::{Epoch, Fact, Message, NODES, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;

/// A newcomer may have copied past the chain's log. Before a chain is picked, nothing of the kind
/// can go wrong.
const ABANDONED_MAX: usize = 2;
/// Twice what the steps of a first chain take if each meets the longest delay of a brisk run. The
/// operator repeats the order after four seconds.
const FIRST_CHAIN: Span = Span::millis(3_500);
/// A node that had all of a peer's log stays level for a second.
const LEVEL_FOR: Span = Span::millis(900);
/// A node that remembers a sync of half a second does not ask to join.
const SLOW_SYNC_MS: u32 = 450;
const DENIALS_MAX: usize = 1;

#[derive(Default)]
pub struct FollowThrough {
    /// The proposal of the highest epoch.
    attempt: Option<Attempt>,
    /// The event at which each was given up.
    pub abandoned: Vec<u64>,
    /// When the first forced proposal was made.
    ordered_at: Option<Span>,
    /// When each outsider caught up, if it has sent no heartbeat since.
    caught_up_at: [Option<Span>; NODES],
    pub denials: Vec<u64>,
}

struct Attempt {
    epoch: Epoch,
    node: NodeId,
    began: Span,
    /// The other voters that have reported to it.
    voters: [bool; NODES],
    has_picked: bool,
    /// Whether some node has waited for a checkpoint or copied a snapshot, which can take any time.
    is_excused: bool,
}

impl FollowThrough {
    pub fn announced(&mut self, now: Span, (node, knows): (NodeId, &Hearsay), fact: &Fact) {
        match *fact {
            Fact::Booted(_) => self.caught_up_at[node.index()] = None,
            Fact::CaughtUp if knows.is_surely_outside() => {
                self.caught_up_at[node.index()] = Some(now)
            }
            Fact::Proposed { epoch, is_forced } => {
                self.ordered_at = self.ordered_at.or(is_forced.then_some(now));
                if self.attempt.as_ref().is_none_or(|highest| highest.epoch < epoch) {
                    self.attempt = Some(Attempt {
                        epoch,
                        node,
                        began: now,
                        voters: [false; NODES],
                        has_picked: false,
                        is_excused: false,
                    });
                }
            }
            _ => {}
        }
    }

    pub fn sent(&mut self, from: NodeId, message: &Message) {
        match message {
            Message::Confirm { chain, .. } => {
                self.caught_up_at[from.index()] = None;
                self.attempt.iter_mut().for_each(|it| it.has_picked |= it.epoch == chain.epoch);
            }
            Message::SnapshotFetch { .. } | Message::SnapshotKeep { .. } => {
                self.attempt.iter_mut().for_each(|it| it.is_excused = true);
            }
            _ => {}
        }
    }

    pub fn delivered(&mut self, (from, to): (NodeId, NodeId), message: &Message) {
        match (message, &mut self.attempt) {
            (Message::Sealed(status), Some(attempt))
                if (attempt.node, attempt.epoch) == (to, status.promised) =>
            {
                attempt.voters[from.index()] = status.voter;
            }
            (Message::Confirm { .. } | Message::SnapshotOffer { .. }, _) => {
                self.caught_up_at[to.index()] = None;
            }
            _ => {}
        }
    }

    pub fn heartbeat(
        &mut self,
        scene: &Scene<'_>,
        node: NodeId,
        status: &Status,
    ) -> Result<(), Violation> {
        (self.check_order(scene))
            .and(self.check_attempt(scene, node, status))
            .and(self.check_level(scene, node, status))
    }

    fn check_order(&self, scene: &Scene<'_>) -> Result<(), Violation> {
        let Some(at) = self.ordered_at.filter(|_| scene.chains.current().is_none()) else {
            return Ok(());
        };
        // The order names five processes, and must have been given before any of them ended.
        let is_void = (0..NODES as u8).any(|node| scene.chains.has_been_down(NodeId(node)));
        if scene.world.now() < at + FIRST_CHAIN || is_void || !is_quiet(scene, at) {
            return Ok(());
        }
        let summary = format!("an operator forced recovery at {at}, and no chain has come of it");
        Err(Violation::new(liveness::PROPERTY.0, "an order to recover comes to nothing", summary))
    }

    fn check_attempt(
        &mut self,
        scene: &Scene<'_>,
        node: NodeId,
        status: &Status,
    ) -> Result<(), Violation> {
        self.attempt.iter_mut().for_each(|it| it.is_excused |= status.congested);
        let is_over = |it: &&mut Attempt| {
            let voters = it.voters.iter().filter(|&&it| it).count() + usize::from(status.voter);
            (it.node, it.epoch) == (node, status.promised)
                && !status.proposing
                && voters > NODES / 2
        };
        let Some(attempt) = self.attempt.as_mut().filter(is_over) else { return Ok(()) };
        attempt.voters = [false; NODES];
        if attempt.is_excused
            || scene.chains.of_epoch(attempt.epoch).is_some()
            || !is_quiet(scene, attempt.began)
        {
            return Ok(());
        }
        self.abandoned.push(scene.world.event_number());
        let what = "proposals had a quorum, no rival and no fault, but were given up";
        let limit = if attempt.has_picked { ABANDONED_MAX } else { 0 };
        at_most(&self.abandoned, limit, "proposals come to nothing", what)
    }

    fn check_level(
        &mut self,
        Scene { world, .. }: &Scene<'_>,
        node: NodeId,
        status: &Status,
    ) -> Result<(), Violation> {
        let Some(at) = self.caught_up_at[node.index()].take() else { return Ok(()) };
        let is_slow = status.sync_ms >= SLOW_SYNC_MS;
        if status.level || is_slow || world.now() > at + LEVEL_FOR || is_disturbed(*world, at) {
            return Ok(());
        }
        self.denials.push(world.event_number());
        let what = "nodes had just copied all of a peer's log, but did not ask to join";
        at_most(&self.denials, DENIALS_MAX, "a node that keeps up stays out", what)
    }
}

fn is_quiet(scene: &Scene<'_>, since: Span) -> bool {
    scene.chains.upheaval_at() < since && !is_disturbed(scene.world, since)
}

fn at_most(events: &[u64], limit: usize, symptom: &str, what: &str) -> Result<(), Violation> {
    if events.len() <= limit {
        return Ok(());
    }
    let broken = Violation::new(economy::PROPERTY.0, symptom, format!("{} {what}", events.len()));
    Err(Violation { events: events.into(), ..broken })
}
