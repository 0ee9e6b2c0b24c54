//! What this node tells its peers of itself, and the routes and epochs that it learns from them.

use super::Protocol;
use super::replication::Membership;
use crate::chain::all_nodes;
use crate::io::Io;
use crate::quorum::has_three_voters;
use crate::{Epoch, Message, Route, Status};
use reprise_host::{Instant, NodeId, sometimes};

impl Protocol {
    pub(super) fn status(&self, now: Instant) -> Status {
        let (log, health) = (&self.store.log, &self.health);
        Status {
            boot: self.me.boot,
            lineage: *log.lineage(),
            promised: log.promised(),
            last_position: log.last_position(),
            voted_in: self.voted_in,
            voted_series: self.voted_series,
            blank: log.is_blank(),
            restored: self.store.is_restored || self.kept(now) == Some(log.lineage().id),
            has_data: self.has_data(),
            forcing: self.reconfiguration.is_forcing(),
            route: self.route,
            // One that was lost for a moment must not take this node for deaf, and drop it.
            hears: health
                .peers
                .heard(now)
                .chain(health.peers.on_time(now))
                .map(|(node, _)| node)
                .collect(),
            hears_on_time: health.peers.on_time(now).map(|(node, _)| node).collect(),
            healthy: health.is_healthy(now),
            // Others must neither wait for a disk that hangs, nor compete with one that is as slow as theirs.
            proposing: self.reconfiguration.is_public()
                || (self.reconfiguration.is_proposing() && health.syncs_in_time(now)),
            caught_up: self.membership.is_none()
                && self.catch_up.is_caught_up(&self.store, health, now)
                && !health.is_suspect(now)
                && !self.seat.lacks_room(),
            congested: self.store.is_congested(),
            damaged: self.store.damage.exists(),
            slow: health.slow(),
            is_late: health.is_late(now),
            has_stopped: health.has_stopped,
            calls_race: health.calls_race,
            delays: health.delays(now),
            busy_links: health.peers.busy_links,
            rates: health.capacity.rates(),
            copy_rate: self.membership.as_ref().map_or(self.catch_up.rate(now), |_| 0),
            slows_writes: self.membership.as_ref().is_some_and(Membership::slows_writes),
            clocks: health.peers.clocks(now),
        }
    }

    pub(super) fn has_data(&self) -> bool {
        self.store.has_had_clients() || !self.catch_up.snapshot.is_empty()
    }

    pub(super) fn heartbeat(&mut self, io: &mut Io<'_>) {
        let now = io.host.now();
        let status = self.status(now);
        let nodes = self.health.peers.reachable(now).chain([(self.me.node, &status)]);
        let lacks_voters = !has_three_voters(nodes, &self.processes);
        let seat = lacks_voters.then(|| self.seat.get().clone());
        let processes = lacks_voters.then(|| self.processes.clone().into());
        let sent = io.outbox.links.counts(io.host);
        io.send_to_peers(all_nodes(), &Message::Heartbeat { status, seat, processes, sent });
    }

    pub(super) fn on_status(&mut self, io: &mut Io<'_>, from: NodeId, status: Status) {
        let now = io.host.now();
        self.health.hear(from, status, now);
        if self.sender.is_of_copier(from, &status) {
            self.sender.on_status(from, &status);
            self.store.end_loan(io.host, from, |lent| lent <= status.last_position);
        }
        if let Some(route) = status.route {
            self.learn_route(route);
            self.learn_of_start(io, route.epoch);
        }
        self.learn_of_start(io, status.last_position.epoch);
        if status.slow.is_some() && self.membership.is_some() {
            self.consider_proposing(io, now);
        }
    }

    pub(super) fn learn_route(&mut self, route: Route) {
        if self.route.is_none_or(|known| known.epoch < route.epoch) {
            self.route = Some(route);
            self.reconfiguration.end_force();
            self.seat.change(|seat| seat.note_commit(route.epoch));
        }
    }

    /// Once an epoch has started, all earlier ones are over, even if this node never received its
    /// seal.
    pub(super) fn learn_of_start(&mut self, io: &mut Io<'_>, epoch: Epoch) {
        if epoch > self.store.log.promised() {
            sometimes!(io.host, self.membership.is_some(), "chain.member_learns_it_was_replaced");
            self.promise(io, epoch);
        }
    }
}
