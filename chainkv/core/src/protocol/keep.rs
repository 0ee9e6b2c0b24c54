//! An operator's order to keep one lineage, which ends any split between them.
//!
//! A node of another lineage follows it as it would by any rule of `lineages.rs`: in place if its log
//! fits, and otherwise after setting its data aside. A node of the kept one follows no other. Before
//! either obeys, it marks its disk as restored. So the next chain takes an order too, however late
//! that comes, and begins a lineage, against which no disk of the abandoned side has a claim.

use super::Protocol;
use super::timeouts::FORCE_STANDS;
use crate::io::{Io, warning};
use crate::{BootId, CheckEvent, Epoch, LineageId, NODES, Status};
use reprise_host::{Instant, emit};

#[derive(Clone, Copy)]
pub(super) struct Keep {
    lineage: LineageId,
    until: Instant,
}

/// Why `CHAINKV KEEP` was refused.
#[derive(Debug, thiserror::Error)]
pub(crate) enum KeepError {
    #[error("that is not this node's boot ID; it may have restarted")]
    NotNamed,
    #[error("a chain is serving in this node's lineage, which is therefore not given up")]
    Serving,
    #[error("this node hears no used disk of that lineage")]
    NotHeard,
    #[error("this node is marking its disk, and obeys if it is then told again")]
    Marking,
}

impl Protocol {
    /// The order is only for the process that the operator saw, so a late one does no harm.
    pub(crate) fn keep(
        &mut self,
        io: &mut Io<'_>,
        lineage: LineageId,
        boot: BootId,
    ) -> Result<(), KeepError> {
        let now = io.host.now();
        let is_own = lineage == self.lineage().id;
        if boot != self.me.boot {
            return Err(KeepError::NotNamed);
        } else if !is_own && self.knows_sound_chain(now) {
            return Err(KeepError::Serving);
        } else if lineage == LineageId::OF_BACKUP && self.store.is_backup() {
            self.part_from_further_logs(io, now);
            return Ok(());
        } else if lineage == LineageId::OF_BACKUP && self.has_only_a_copy(now) {
            return self.keep_copy(io);
        } else if !is_own
            && !self.of_other_lineages(now).any(|(_, peer)| peer.lineage.id == lineage)
        {
            return Err(KeepError::NotHeard);
        }
        if !self.store.is_restored && !self.store.log.is_blank() && !self.knows_sound_chain(now) {
            self.store.mark_restored(io.host);
            return Err(KeepError::Marking);
        }
        let is_news = self.kept(now) != Some(lineage);
        self.keep = Some(Keep { lineage, until: now + FORCE_STANDS });
        if is_news {
            warning!(io.host, "an operator keeps lineage {lineage}");
            self.heartbeat(io);
        }
        Ok(())
    }

    /// Whether this blank disk has copied some data, and no used disk of its lineage is heard.
    fn has_only_a_copy(&self, now: Instant) -> bool {
        let mut peers = self.heard_of_any_lineage(now).map(|(_, peer)| peer);
        let has_used_disk = peers.any(|peer| !peer.blank && peer.lineage.id == self.lineage().id);
        !has_used_disk && self.store.log.is_blank() && self.store.has_had_clients()
    }

    /// A copy is a whole earlier state, like a backup. It too must serve only by an order, so the mark is first.
    fn keep_copy(&mut self, io: &mut Io<'_>) -> Result<(), KeepError> {
        if !self.store.is_restored {
            self.store.mark_restored(io.host);
            return Err(KeepError::Marking);
        }
        warning!(io.host, "an operator keeps what this blank disk has copied");
        self.store.log.clear_blank();
        self.heartbeat(io);
        Ok(())
    }

    /// Whether this node copies nothing of its own accord, since an operator may yet keep its backup.
    pub(super) fn preserves_backup(&self) -> bool {
        self.store.is_backup()
            && !self.reconfiguration.is_forcing()
            && !self.knows_sound_chain(self.health.ticked_at())
    }

    /// A recovery takes the furthest log of a lineage. So the backup begins a lineage of its own, unless
    /// every peer shows that there is no further log, in its lineage or in one that it may yet follow.
    fn part_from_further_logs(&mut self, io: &mut Io<'_>, now: Instant) {
        let (own, last) = (*self.lineage(), self.store.log.last());
        let peers = self.heard_of_any_lineage(now);
        let goes_further = |it: &Status| {
            it.lineage.descends_from(&own) || (it.lineage.id == own.id && it.last_position > last)
        };
        if peers.filter(|(_, it)| !goes_further(it)).count() == NODES - 1 {
            return;
        }
        let epoch =
            Epoch { counter: self.store.log.promised().counter + 1, proposer: self.me.boot };
        self.promise(io, epoch);
        self.catch_up.stop();
        // A peer may have told of a chain that came after the backup.
        self.route = None;
        let lineage = own.child(io.host.random(), epoch, last);
        emit!(io.host, CheckEvent::LineageBegun(lineage.into()));
        self.enter_lineage(io, lineage);
    }

    /// A disk that gave its data up for an order keeps five from going on without one. That ends once a chain
    /// serves, so that a power cut during its long copy needs no operator.
    pub(super) fn tick_keep(&mut self, io: &mut Io<'_>) {
        if self.store.is_restored && self.store.log.is_blank() && self.is_serving() {
            self.store.forget_restore(io.host);
        }
    }

    /// The lineage of the order that stands, if one does.
    pub(super) fn kept(&self, now: Instant) -> Option<LineageId> {
        self.keep.filter(|order| now < order.until).map(|order| order.lineage)
    }
}
