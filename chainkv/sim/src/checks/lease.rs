//! Verifies that every read was entitled to its answer. The store says when it serves a read; the
//! renewal rounds are taken from the wire, and the times and skews from the true clocks.
//!
//! - No chain starts while an earlier tail holds a lease, whether or not anyone reads by it. A tail whose
//!   requests say that it never reads alone holds none in this sense, and must keep its word.
//! - A clock-free read needs a round that began after it arrived, and that every member answered.
//! - A lease read needs such a round from less than a lease before it arrived, during which any two
//!   members' clocks could be read within the bound of each other; and no later chain may have
//!   started. One that waited for a round needs that very round to have confirmed the skew.
//!
//! It does not check the value that was read, and reads that are refused.

use super::rising_map::RisingMap;
use super::{Chains, MACHINES};
use crate::record::{EventTime, Hint, Record};
use chainkv_core::{Chain, Epoch, Message, NODES, ReadId, ReadMode};
use reprise::linearizability::OpId;
use reprise::plan::{Action, Violation};
use reprise::{Inspector, NodeId, Span};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

pub const PROPERTY: (&str, &str) = (
    "lease",
    "No read is served without a fresh renewal round, or a lease and a confirmed skew bound.",
);

/// What is promised. The store has its own copies, so that a mistake there does not move the check.
const LEASE: Span = Span::secs(1);
const SKEW_BOUND: Span = Span::millis(500);

/// The true length of a lease that is timed by a clock 1% slow, rounded up.
const LEASE_MAX: Span = Span::micros(LEASE.as_micros() * 100 / 99 + 1_000);

/// The same, by a clock 1% fast, rounded down.
const LEASE_MIN: Span = Span::micros(LEASE.as_micros() * 100 / 101 - 1_000);

/// How long the protocol allows a tail's clock to stand still unnoticed during one lease.
const STANDSTILL_MAX: Span = Span::millis(500);

/// More rounds than a tail could have open at once.
const ROUNDS_KEPT: usize = 64;

#[derive(Default)]
pub struct Leases {
    /// By machine.
    tails: [Tail; MACHINES],
}

/// What one process has done as a tail.
#[derive(Default)]
struct Tail {
    rounds: VecDeque<Round>,
    /// The last-begun round that every member answered, and the last such with the skew in bounds.
    complete: Option<Round>,
    confirmed: Option<Round>,
    /// How many rounds had begun when each read first arrived, by its gateway and number.
    arrivals: FxHashMap<u64, RisingMap<u64>>,
    last_arrival: Span,
    rounds_begun: u64,
    /// Reads served, less answers sent. Those to its own gateway are not sent.
    answers_due: u64,
    /// The round that it last took a lease from, unless it has been sealed since.
    held: Option<Round>,
}

#[derive(Clone, Copy)]
struct Round {
    epoch: Epoch,
    number: u64,
    /// Counts the process's rounds from 1.
    ordinal: u64,
    /// Whether its requests said that the tail reads by the lease alone.
    reads_alone: bool,
    began: EventTime,
    suspended_before: Span,
    /// A bit for each node that has answered.
    answered: u8,
    complete: bool,
    /// Two members whose clocks were out of bounds throughout, and by how much at least.
    skewed: Option<(NodeId, NodeId, Span)>,
}

impl Leases {
    pub fn down(&mut self, node: NodeId) {
        self.tails[node.index()] = Tail::default();
    }

    pub fn replace(&mut self, node: NodeId, old: NodeId) {
        self.tails.swap(node.index(), old.index());
    }

    /// A node sent a renewal request.
    pub fn renewal_sent(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        (epoch, number): (Epoch, u64),
        reads_alone: bool,
    ) {
        let tail = &mut self.tails[node.index()];
        if tail.rounds.front().is_some_and(|last| (last.epoch, last.number) >= (epoch, number)) {
            return;
        }
        tail.rounds_begun += 1;
        tail.rounds.truncate(ROUNDS_KEPT);
        tail.rounds.push_front(Round {
            epoch,
            number,
            ordinal: tail.rounds_begun,
            reads_alone,
            began: EventTime::of(world),
            suspended_before: world.suspended_for(node),
            answered: 0,
            complete: false,
            skewed: None,
        });
    }

    /// An answer to a renewal request reached a node.
    pub fn answered(
        &mut self,
        world: &dyn Inspector,
        chains: &Chains,
        (from, node): (NodeId, NodeId),
        epoch: Epoch,
        number: u64,
    ) {
        let tail = &mut self.tails[node.index()];
        let round = tail.rounds.iter_mut().find(|r| (r.epoch, r.number) == (epoch, number));
        let (Some(round), Some(chain)) = (round, chains.of_epoch(epoch)) else { return };
        let own = chain.members.iter().find(|&&member| chains.machine_of(member) == node);
        round.answered |= 1 << from.0 | own.map_or(0, |own| 1 << own.node.0);
        if round.complete || chain.members.iter().any(|it| round.answered & 1 << it.node.0 == 0) {
            return;
        }
        let members = chain.members.iter().map(|&member| chains.machine_of(member));
        round.complete = true;
        let mut pairs = members
            .clone()
            .flat_map(|a| members.clone().filter(move |&b| a < b).map(move |b| (a, b)));
        round.skewed = pairs.find_map(|(a, b)| {
            let skew = world.least_skew(a, b, round.began.at);
            (skew > SKEW_BOUND).then_some((a, b, skew))
        });
        // The tail compares the others' clocks through its own, so it cannot see skew across a freeze.
        round.skewed.take_if(|_| was_frozen(world, node, round.began.at, round.suspended_before));
        let is_later = |known: &Option<Round>| known.is_none_or(|old| old.ordinal < round.ordinal);
        if is_later(&tail.complete) {
            tail.complete = Some(*round);
        }
        if is_later(&tail.confirmed) && round.skewed.is_none() {
            tail.confirmed = Some(*round);
        }
    }

    /// A node says that it took a lease from a round.
    pub fn granted(&mut self, node: NodeId, number: u64) -> Result<(), Violation> {
        let tail = &mut self.tails[node.index()];
        let round = tail.rounds.iter().find(|round| round.number == number);
        tail.held = round.copied().filter(|round| round.reads_alone);
        let (symptom, why) = match round {
            Some(Round { skewed: Some((a, b, skew)), .. }) => (
                "lease granted despite skew",
                format!("throughout which the clocks of {a} and {b} were at least {skew} apart"),
            ),
            Some(Round { complete: true, .. }) => return Ok(()),
            _ => {
                ("lease granted from an incomplete round", "which not every member answered".into())
            }
        };
        Err(violation(
            node,
            symptom,
            format!("{node} took a lease from round {number}, {why}"),
            round,
        ))
    }

    pub fn sealed(&mut self, node: NodeId) {
        self.tails[node.index()].held = None;
    }

    /// A tail that tells of a later promise has given its lease up.
    pub fn heartbeat(&mut self, node: NodeId, bytes: &[u8]) {
        self.tails[node.index()].held.take_if(|round| {
            matches!(Message::decode(bytes), Some(Message::Heartbeat { status, .. }) if status.promised > round.epoch)
        });
    }

    pub fn chain_started(
        &mut self,
        world: &dyn Inspector,
        chains: &Chains,
        head: NodeId,
        chain: &Chain,
    ) -> Result<(), Violation> {
        // A proposer's report to itself is not on the wire.
        self.sealed(head);
        for (node, tail) in (0..).map(NodeId).zip(&self.tails) {
            if let Some(round) = &tail.held
                && chains.after(round.epoch).any(|(later, _)| later.epoch == chain.epoch)
                && world.now() < round.began.at + LEASE_MIN
            {
                let (old, new) = (round.epoch, chain.epoch);
                let summary = format!(
                    "{head} started {new:?} ({chain}) while {node} held a lease of {old:?}"
                );
                return Err(violation(node, "lease outlived its chain", summary, Some(round)));
            }
        }
        Ok(())
    }

    pub fn read_arrived(&mut self, world: &dyn Inspector, node: NodeId, read: ReadId) {
        let tail = &mut self.tails[node.index()];
        tail.arrivals.entry(read.boot.0).or_default().add(read.number, tail.rounds_begun);
        tail.last_arrival = world.now();
    }

    pub fn read_served(
        &mut self,
        world: &dyn Inspector,
        chains: &Chains,
        node: NodeId,
        read: ReadId,
        (leased, after_round): (bool, bool),
    ) -> Result<(), Violation> {
        let tail = &mut self.tails[node.index()];
        tail.answers_due += 1;
        if !after_round {
            return tail.check_lease(world, chains, node);
        }
        let arrival = tail.arrivals.get(&read.boot.0).and_then(|reads| reads.get(read.number));
        let is_fresh = |round: Option<Round>| {
            round.zip(arrival).is_some_and(|(round, &begun)| round.ordinal > begun)
        };
        if is_fresh(if leased { tail.confirmed } else { tail.complete }) {
            return Ok(());
        } else if is_fresh(tail.complete) {
            let summary = format!("{node} served a lease read after a round that showed skew");
            let symptom = "lease read without a lease";
            return Err(violation(node, symptom, summary, tail.complete.as_ref()));
        }
        let summary =
            format!("{node} served a read before completing a round begun after it arrived");
        Err(violation(
            node,
            "clock-free read without a fresh round",
            summary,
            tail.complete.as_ref(),
        ))
    }

    /// A node sent a read's answer to a peer.
    pub fn answer_sent(&mut self, node: NodeId) -> Result<(), Violation> {
        let due = &mut self.tails[node.index()].answers_due;
        *due = due.checked_sub(1).ok_or_else(|| {
            let summary = format!("{node} answered a read that it never declared to be served");
            violation(node, "read answered outside the protocol", summary, None)
        })?;
        Ok(())
    }
}

impl Tail {
    /// Checked at the arrival of the read, since a pause after reading the clocks is harmless.
    fn check_lease(
        &self,
        world: &dyn Inspector,
        chains: &Chains,
        node: NodeId,
    ) -> Result<(), Violation> {
        let arrived = self.last_arrival;
        let served = format_args!("{node} served by lease a read that arrived at {arrived}");
        let Some(round) = &self.confirmed else {
            let summary = format!("{served}, though no round had confirmed a lease");
            return Err(violation(
                node,
                "lease read without a lease",
                summary,
                self.complete.as_ref(),
            ));
        };
        if !round.reads_alone {
            let summary = format!("{served}, though it had told the members that it never would");
            return Err(violation(
                node,
                "lease read that no later chain waits for",
                summary,
                Some(round),
            ));
        }
        let age = arrived.saturating_sub(round.began.at);
        let standstill = world.suspended_for(node).saturating_sub(round.suspended_before);
        if age > LEASE_MAX + standstill.min(STANDSTILL_MAX) {
            let symptom = if age <= LEASE_MAX + standstill {
                "lease read after the tail's clock stood still"
            } else {
                "lease read after the lease expired"
            };
            let summary = format!("{served}, {age} after the last round that confirmed one began");
            return Err(violation(node, symptom, summary, Some(round)));
        }
        if let Some((chain, created)) =
            chains.after(round.epoch).find(|(_, made)| made.at < arrived)
        {
            let (old, new, at) = (round.epoch, chain.epoch, created.at);
            let summary = format!("{served}, in {old:?}, though {new:?} ({chain}) started at {at}");
            let mut broken = violation(node, "lease outlived its chain", summary, Some(round));
            broken.events.push(created.event);
            return Err(broken);
        }
        Ok(())
    }
}

/// Whether all of a node's clocks have stood still at some time from `since` on.
fn was_frozen(world: &dyn Inspector, node: NodeId, since: Span, suspended_before: Span) -> bool {
    world.suspended_for(node) > suspended_before
        && world.fired_faults().iter().any(|fired| {
            *fired.action == Action::Freeze && fired.nodes.contains(&node) && fired.until >= since
        })
}

/// A client that asked for one kind of read must not be given the other.
pub fn check_mode(record: &Record, op: OpId) -> Result<(), Violation> {
    let details = record.details(op);
    match (details.mode, details.hint) {
        (ReadMode::Lease, Some(Hint::Read { leased: false, .. }))
        | (ReadMode::ClockFree, Some(Hint::Read { leased: true, .. })) => {
            let summary = format!("a read in mode {} was served in the other way", details.mode);
            Err(record.cite(&[op], Violation::new(PROPERTY.0, "read mode ignored", summary)))
        }
        _ => Ok(()),
    }
}

fn violation(node: NodeId, symptom: &str, summary: String, round: Option<&Round>) -> Violation {
    let line = |Round { number, epoch, began, answered, .. }: &Round| {
        let nodes = (0..NODES as u8).filter(|node| answered & 1 << node != 0).map(NodeId);
        let nodes: Vec<NodeId> = nodes.collect();
        format!("round {number} of {epoch:?} began at {}, and was answered by {nodes:?}", began.at)
    };
    Violation {
        evidence: round.map(line).into_iter().collect(),
        events: round.map(|round| round.began.event).into_iter().collect(),
        nodes: vec![node],
        ..Violation::new(PROPERTY.0, symptom, summary)
    }
}
