//! Verifies that writes go on while one or two nodes stay down, paused, cut off or without their
//! disks: if nothing else happens for long enough, and the rest are a quorum, some write succeeds.
//! On disks that are merely slow, clients may time out, but some write must still be executed.
//!
//! Unlike `service.rs`, it holds however many faults came before, since it knows who has a vote.
//! It does not check time in which nodes copy from each other, and how many of the writes succeed.

use super::excuses::{Nodes, steadily_untouched, steady_slowness};
use super::{Chains, View, Waits};
use chainkv_core::{Epoch, Member, Message, NODES, Settings, Wait};
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use reprise::{NodeId, Span};

pub const PROPERTY: (&str, &str) = reprise::AVAILABILITY;

/// Beyond the store's own timeouts. It has room for the lease wait, and for several proposals that
/// come to nothing.
const SLACK: Span = Span::secs(14);

/// The slack has room for a chain change on disks that take this long over a sync.
const SLOW_SYNC_MAX: Span = Span::millis(500);

/// A violation needs at least this many failed writes, sent between these two times ago.
const WRITES_MIN: usize = 3;
const SENT_AGO: (Span, Span) = (Span::secs(6), Span::secs(2));

pub struct Availability {
    outage_max: Span,
    /// When a write last succeeded, or a node was given something to copy.
    progress_at: Span,
    /// The latest process on each machine through which a write is known to have passed.
    voters: [Option<Member>; NODES],
    /// The creation of the chain that they were last taken from.
    voters_of: Option<Span>,
    /// By node, the latest epoch whose quorum had a process of a replaced machine.
    rivals: [Option<Epoch>; NODES],
    /// By node, the epoch of the last chain in which its voter is known to have served.
    served_in: [Epoch; NODES],
    /// What the disks hold, while some are old or there are replaced machines.
    waits: Waits,
    /// The longest outage that no fault excused.
    pub longest: Span,
}

impl Availability {
    pub fn new(settings: &Settings) -> Availability {
        let timeouts = settings.silence_ms + settings.stall_ms + settings.retry_ms;
        Availability {
            outage_max: Span::millis(timeouts) + SLACK,
            progress_at: Span::ZERO,
            voters: [None; NODES],
            voters_of: None,
            rivals: [None; NODES],
            served_in: Default::default(),
            waits: Waits::default(),
            longest: Span::ZERO,
        }
    }

    pub fn note_progress(&mut self, now: Span) {
        self.progress_at = now;
    }

    pub fn acknowledged(&mut self, view: &View<'_>, op: OpId) {
        self.progress_at = view.world.now();
        if let Some((chain, created)) = view.chains.current()
            && self.voters_of != Some(created.at)
            && created.at < view.record.details(op).called.at
        {
            self.voters_of = Some(created.at);
            for &member in &chain.members {
                self.voters[member.node.index()] = Some(member);
                self.served_in[member.node.index()] = chain.epoch;
            }
        }
    }

    pub fn heartbeat(&mut self, chains: &Chains, from: NodeId, bytes: &[u8]) {
        let may_wait = chains.has_old_disk() || chains.has_had_spare;
        match may_wait.then(|| Message::decode(bytes)).flatten() {
            Some(Message::Heartbeat { status, seat, .. }) => {
                self.waits.heard(from, Some((status, seat)))
            }
            _ => self.waits.heard(from, None),
        }
    }

    /// A proposer has asked this quorum to confirm a chain of its own lineage. A recovery displaces no voter.
    pub fn quorum_named(&mut self, chains: &Chains, epoch: Epoch, quorum: &[Member]) {
        for rival in quorum.iter().filter(|&&it| chains.machine_of(it) != it.node) {
            let latest = &mut self.rivals[rival.node.index()];
            *latest = Some(epoch).max(*latest);
        }
    }

    /// To be called every second or so. A node whose data `has_outgrown` its disk is as good as failed.
    pub fn check(
        &mut self,
        view: &View<'_>,
        has_outgrown: impl Fn(NodeId) -> bool,
    ) -> Result<(), Violation> {
        let now = view.world.now();
        let quiet_since = self.progress_at.max(view.chains.boot_or_exit_at());
        let mut outage = self.longest + Span::secs(1);
        if now < quiet_since + outage || view.chains.may_lack_disks() {
            return Ok(());
        }
        outage = outage.min(self.outage_max);
        let since = now - outage;
        let is_merely_slow = || {
            view.agreement.executed_at() < since
                && steady_slowness(view.world, since).is_some_and(|by| by <= SLOW_SYNC_MAX)
        };
        let sound = steadily_untouched(view.world, since)
            .or_else(|| is_merely_slow().then_some([true; NODES]));
        let Some(sound) = sound.filter(|sound| self.is_quorum(view, sound)) else { return Ok(()) };
        let failed = writes_through(view, &sound);
        if failed.len() < WRITES_MIN {
            return Ok(());
        }
        let with_room = std::array::from_fn(|at| sound[at] && !has_outgrown(NodeId(at as u8)));
        if !self.is_quorum(view, &with_room) {
            return Ok(());
        }
        self.longest = outage;
        if outage < self.outage_max {
            return Ok(());
        }
        let nodes: Vec<_> = (0..NODES as u8).map(NodeId).filter(|it| sound[it.index()]).collect();
        let summary = format!(
            "no write has succeeded for {outage}, though the quorum {nodes:?} could serve; {}",
            view.chains.describe()
        );
        let broken = Violation::new(PROPERTY.0, "writes stop though a quorum is well", summary);
        Err(view.record.cite(&failed[..WRITES_MIN], broken))
    }

    fn is_quorum(&self, view: &View<'_>, sound: &Nodes) -> bool {
        let sound: Nodes =
            std::array::from_fn(|at| sound[at] && !self.is_displaced(view, NodeId(at as u8)));
        let votes = |voter: &&Member| sound[voter.node.index()] && view.chains.is_running(**voter);
        let may_wait = |wait| self.waits.is_documented(wait, view.chains);
        // A disk has gone back past a recovery.
        let is_split = view.chains.has_old_disk() && self.waits.has_two_lineages();
        let needs_person = (is_split && may_wait(Wait::Split)) || may_wait(Wait::ReplacedProcess);
        let has_voted = self.voters.iter().any(Option::is_some);
        self.voters.iter().flatten().filter(votes).count() > NODES / 2
            || (has_voted && sound == [true; NODES] && !needs_person)
    }

    /// Whether the machine that a node's process replaced has been in a quorum since that process
    /// last served. It may then hold the only current disk, so the node is as good as missing.
    fn is_displaced(&self, view: &View<'_>, node: NodeId) -> bool {
        let Some(rival) = self.rivals[node.index()] else { return false };
        let has_served = self.voters[node.index()].is_some_and(|it| view.chains.is_running(it));
        let served_in = has_served.then_some(self.served_in[node.index()]);
        served_in.or_else(|| view.chains.first_with(node)).is_some_and(|own| own < rival)
    }
}

/// The writes that were sent to these nodes a few seconds ago.
fn writes_through(view: &View<'_>, nodes: &Nodes) -> Vec<OpId> {
    let View { world, record, .. } = view;
    let age = |op: OpId| world.now().saturating_sub(record.details(op).called.at);
    let recent = record.history.ids().rev().take_while(|&op| age(op) <= SENT_AGO.0);
    recent
        .filter(|&op| age(op) >= SENT_AGO.1 && !record.history.input(op).is_read())
        .filter(|&op| nodes[record.details(op).node.index()])
        .collect()
}
