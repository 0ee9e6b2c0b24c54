//! Whether this node calls itself slow. It must lose the race for a while before it does, and win it for a
//! while before it stops, so that no single measurement changes the chain.

use super::Health;
use crate::Slowness;
use crate::chain::MAJORITY;
use crate::protocol::timeouts::{PROBATION, PROBATION_MAX, RELAPSE, SLOW_FOR_MIN};
use reprise_host::{Instant, NodeId, Span};

impl Health {
    pub(super) fn assess_self(&mut self, now: Instant, elapsed: Span) {
        if self.slow == Some(Slowness::Stopping) {
            return;
        }
        let cause = self.slowness_now(now);
        let score = match cause {
            None => self.score.saturating_sub(elapsed),
            // On probation, being slow a third of the time is enough to stay out.
            Some(_) if self.slow.is_some() => self.score + elapsed * 2,
            // A link that keeps anything from committing is not given as long to recover.
            Some(Slowness::Link) if self.has_chain_stopped(now) => self.score + elapsed * 2,
            Some(_) => self.score + elapsed,
        };
        self.score = score;
        let is_unsure = cause == Some(Slowness::Disk)
            && self.syncs.may_be_unlucky(now)
            && self.reads.latency(now) < Span::millis(self.settings.slow_ms);
        let slow_for = self.slow_for().max(SLOW_FOR_MIN * 2 * u64::from(is_unsure));
        if self.slow.is_some() {
            self.score = score.min(self.probation);
            self.slow = cause.or(self.slow).filter(|_| score > Span::ZERO);
            self.recovered_at = Some(now);
        } else if score >= slow_for && cause.is_some() {
            self.become_slow(now, cause);
        }
    }

    /// A member's word that its links are slow must come over those links, and may be seconds late. So its
    /// peers keep score too, and act a little after it should have.
    pub(super) fn assess_members(&mut self, now: Instant, elapsed: Span) {
        let race = self.is_racing.then(|| (self.race(now), self.peers.seem_up(now)));
        let Some(watched) = &mut self.watched else { return };
        for node in watched.chain.nodes().filter(|&node| node != self.me) {
            let score = &mut watched.scores[node.index()];
            let is_losing =
                race.as_ref().is_some_and(|(race, up)| race.has_most_bad_links(node, *up));
            *score = if is_losing { *score + elapsed } else { score.saturating_sub(elapsed) };
        }
    }

    /// How long a node must lose the race to be called slow.
    pub(super) fn slow_for(&self) -> Span {
        Span::millis(self.settings.stall_ms).max(SLOW_FOR_MIN)
    }

    fn become_slow(&mut self, now: Instant, cause: Option<Slowness>) {
        if self.slow.is_none() {
            // Losses are remembered for a while anyway, and show whether the node is in a chain or not.
            let is_relapse = self.recovered_at.is_some_and(|at| now.since(at) < RELAPSE)
                && !self.race(now).has_most_bad_links(self.me, self.peers.seem_up(now));
            self.probation = match (is_relapse, &self.watched) {
                (false, _) => PROBATION,
                (true, Some(_)) => (self.probation * 2).min(PROBATION_MAX),
                (true, None) => self.probation,
            };
            (self.slow, self.score) = (cause, self.probation);
        }
    }

    /// What is slow about this node at this moment. A node that has been found slow must get down
    /// to half of the limit, so that one right at the limit does not go in and out.
    pub(super) fn slowness_now(&self, now: Instant) -> Option<Slowness> {
        let divisor = if self.slow.is_some() { 2 } else { 1 };
        self.race(now).lost_at(divisor)
    }

    /// A chain that is in trouble cannot wait for the race to end. A proposer becomes the head, so a node
    /// whose links may be the cause declares itself slow at once, and leaves proposing to the others.
    ///
    /// If the chain has stopped at a single link, nothing shows yet which end is at fault, so both leave.
    pub(super) fn take_blame(&mut self, now: Instant) {
        let race = self.race(now);
        let may_be_either = |peer: NodeId| {
            race.lossy_peers(peer).iter().count() == 1
                && self.can_do_without_all([self.me, peer].into_iter().collect(), now)
        };
        let is_at_lossy_link = self.has_chain_stopped(now)
            && (race.is_left_out_by_losses()
                || race.lossy_peers(self.me).iter().any(may_be_either));
        if is_at_lossy_link || self.should_step_aside(now) {
            self.become_slow(now, Some(Slowness::Link));
        }
    }

    /// Whether this node's links are the ones that lose messages. What it holds against its peers is
    /// then its own fault.
    pub(in crate::protocol) fn should_step_aside(&self, now: Instant) -> bool {
        self.race(now).has_most_bad_links(self.me, self.peers.seem_up(now))
            && self.others_may_do_better(now)
    }

    /// The first of these nodes that has fewest bad links. Every node's clients need the head and the tail,
    /// even those of a node that is left out.
    pub(in crate::protocol) fn best_linked(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        now: Instant,
    ) -> Option<NodeId> {
        let (race, up) = (self.race(now), self.peers.seem_up(now));
        nodes.min_by_key(|&node| race.bad_links(node, up))
    }

    /// Whether three other voters seem to be up, and not slow.
    pub(in crate::protocol) fn others_may_do_better(&self, now: Instant) -> bool {
        let is_fit = |&node: &NodeId| {
            let latest = self.peers.latest(node);
            latest.is_some_and(|(peer, _)| peer.voted_in.is_some() && peer.slow.is_none())
        };
        self.peers.seem_up(now).iter().filter(is_fit).count() >= MAJORITY
    }

    /// This node did not get what it needed from the others, as their proposer.
    pub(in crate::protocol) fn doubt_own_links(&mut self) {
        if self.slow.is_none() {
            (self.slow, self.score) = (Some(Slowness::Link), PROBATION);
        }
    }

    /// Has this node left out of every chain from now on.
    pub(in crate::protocol) fn begin_stop(&mut self) {
        (self.slow, self.score) = (Some(Slowness::Stopping), self.probation);
    }

    /// Has it left out for a while, because its data is damaged.
    pub(in crate::protocol) fn doubt_own_disk(&mut self) {
        self.slow.get_or_insert(Slowness::Disk);
        self.score = self.probation;
    }

    /// Why no chain should have this node.
    pub(in crate::protocol) fn slow(&self) -> Option<Slowness> {
        self.slow
    }

    /// Whether this node is slow, or may be about to be found so.
    pub(in crate::protocol) fn is_suspect(&self, now: Instant) -> bool {
        self.score > Span::ZERO || self.slowness_now(now).is_some() || self.should_step_aside(now)
    }
}
