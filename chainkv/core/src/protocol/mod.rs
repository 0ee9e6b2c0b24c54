//! Chain replication with no master. Its rule: trust a running process's memory, never one
//! restarted disk.
//!
//! Each file holds one part's state, and its share of [`Protocol`]'s methods. Handlers change
//! state; [`Protocol::advance`] then does whatever has become possible, so that no step depends
//! on which event enabled it.

mod acceptor;
mod backlog;
mod congestion;
mod copier;
mod lease;
mod lender;
mod lineup;
mod loan;
mod pace;
mod peers;
mod proposer;
mod reads;
mod replication;
mod report;
mod snapshot_copy;
mod trigger;

pub use report::Role;

use crate::chain::{NodeSet, all_nodes};
use crate::engine::StorageError;
use crate::io::{Io, info};
use crate::storage::{
    Adopted, Checkpointed, Chunk, ChunkWritten, LookedUp, Removed, SegmentCreated, Staging, Store,
    Viewed, Writes,
};
use crate::{Epoch, Member, Message, ReadId, Route, Settings, Status};
use acceptor::Duty;
use alloc::boxed::Box;
use alloc::vec::Vec;
use copier::Copier;
use core::any::Any;
use lender::{Lender, LogRead};
use loan::ChunkRead;
use pace::SyncTimer;
use peers::Peers;
use proposer::Proposal;
use reads::{ColdRead, Read, Scanned};
use replication::Membership;
use reprise_host::{Instant, NodeId, Span, buggify, sometimes};
use trigger::Force;

const TICKS_PER_HEARTBEAT: u64 = 2;

pub(crate) struct Protocol {
    pub(crate) me: Member,
    /// The newest serving chain that this node knows of.
    pub(crate) route: Option<Route>,
    settings: Settings,
    store: Store,
    /// Whether this process has synced a START that names it.
    voter: bool,
    /// This node's part in the epoch that it has promised, if it has confirmed one.
    membership: Option<Membership>,
    /// What it still owes that epoch's proposer.
    duty: Option<Duty>,
    proposal: Option<Proposal>,
    /// Whether the proposer's timer is running down a backoff.
    backing_off: bool,
    force: Option<Force>,
    peers: Peers,
    copier: Copier,
    lender: Lender,
    /// The peers for which an errand is reading the log.
    reading_log_for: NodeSet,
    ticks: u64,
    ticked_at: Instant,
    /// The size of the long answers to reads since the last tick.
    long_bytes: usize,
    /// The scans whose pages are being read.
    scans: Vec<ReadId>,
    sync_timer: SyncTimer,
}

impl Protocol {
    pub(crate) fn new(io: &mut Io<'_>, me: Member, settings: Settings, store: Store) -> Protocol {
        let log = &store.log;
        info!(
            io.host,
            "booted as {me:?} with a checkpoint to {:?}, a log to {:?} and promise {:?}{}",
            store.checkpoint(),
            log.last(),
            log.promised(),
            if log.is_blank() { "; the disk is blank" } else { "" },
        );
        sometimes!(io.host, "recovery.done");
        Protocol {
            me,
            route: None,
            settings,
            store,
            voter: false,
            membership: None,
            duty: None,
            proposal: None,
            backing_off: false,
            force: None,
            peers: Peers::new(me.node, Span::millis(settings.silence_ms)),
            copier: Copier::default(),
            lender: Lender::default(),
            reading_log_for: NodeSet::default(),
            ticks: 0,
            ticked_at: Instant(Span::ZERO),
            long_bytes: 0,
            scans: Vec::new(),
            sync_timer: SyncTimer::default(),
        }
    }

    pub(crate) fn receive(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        message: Message,
    ) -> Result<(), StorageError> {
        match message {
            Message::Heartbeat(status) => self.on_status(io, from, status),
            Message::Submit(entry) => self.on_submit(io, entry),
            Message::Append { epoch, after, entries } => self.on_append(io, epoch, after, entries),
            Message::Synced { epoch, index } => self.on_synced(epoch, index),
            Message::Ack { epoch, index } => self.on_ack(io, epoch, index),
            Message::Read { read, mode, commands } => {
                self.on_read(io, Read { from, id: read, commands }, mode)?;
            }
            Message::Probe { epoch, round } => self.on_probe(io, from, epoch, round),
            Message::Probed { epoch, round, wall } => {
                self.on_probed(io, from, epoch, round, wall)?
            }
            Message::Seal { epoch } => self.on_seal(io, from, epoch),
            Message::Sealed(status) => self.on_sealed(io, from, status),
            Message::Confirm { chain, quorum, log } => self.on_confirm(io, chain, &quorum, log),
            Message::Confirmed { epoch } => self.on_confirmed(io, from, epoch),
            Message::Fetch { last, matched } => self.on_fetch(io, from, last, matched),
            Message::Fetched { after, entries, rank, committed } => {
                self.on_fetched(io, from, copier::Fetched { after, entries, rank, committed });
            }
            Message::SnapshotOffer { snapshot, loan } => {
                self.on_snapshot_offer(io, from, snapshot, loan)
            }
            Message::SnapshotFetch { loan, number } => {
                self.on_snapshot_fetch(io, from, loan, number)
            }
            Message::SnapshotChunk { loan, number, changes, last } => {
                self.on_snapshot_chunk(io, from, loan, number, Chunk { changes, last });
            }
            Message::SnapshotKeep { loan } => _ = self.lender.renew(io, from, loan),
            Message::Registered { .. }
            | Message::Written { .. }
            | Message::ReadDone { .. }
            | Message::ReadRefused { .. } => unreachable!("these are the gateway's"),
        }
        Ok(())
    }

    pub(crate) fn tick(&mut self, io: &mut Io<'_>) {
        let now = io.host.now();
        (self.ticks, self.ticked_at) = (self.ticks + 1, now);
        self.long_bytes = 0;
        self.tick_replication(io, now);
        self.renew_lease(io);
        self.tick_proposal(io, now);
        self.consider_proposing(io, now);
        self.tick_copier(io, now);
        self.lender.expire(now);
        if self.ticks.is_multiple_of(TICKS_PER_HEARTBEAT) && !buggify!(io.host, "heartbeat.skip") {
            self.heartbeat(io);
        }
        if self.ticks.is_multiple_of(64) && buggify!(io.host, "checkpoint.early") {
            self.store.begin_checkpoint(io.host);
        }
    }

    pub(crate) fn log_synced(&mut self, io: &mut Io<'_>) {
        self.store.log.synced();
        self.sync_timer.stop(io.host.now());
    }

    pub(crate) fn job_done(
        &mut self,
        io: &mut Io<'_>,
        output: Box<dyn Any + Send>,
    ) -> Result<(), StorageError> {
        let output = match output.downcast::<Viewed>() {
            Ok(viewed) => {
                self.store.viewed();
                viewed.0
            }
            Err(other) => other,
        };
        if output.is::<LookedUp<Writes>>() {
            self.store.writes_looked_up(io.host, unbox(output))
        } else if output.is::<LookedUp<ColdRead>>() {
            self.read_looked_up(io, unbox(output))
        } else if output.is::<Scanned>() {
            self.scanned(io, unbox(output))
        } else if output.is::<SegmentCreated>() {
            self.store.log.segment_created(io.host, unbox(output))
        } else if output.is::<LogRead>() {
            self.log_read(io, unbox(output))
        } else if output.is::<Removed>() {
            Ok(unbox::<Removed>(output).0?)
        } else if output.is::<Adopted>() {
            self.copier.writing = false;
            self.store.adopted(io.host, unbox(output))
        } else if output.is::<Checkpointed>() {
            self.lender.end_checkpoint(io, &mut self.store, unbox(output))
        } else if output.is::<Staging>() {
            self.store.stage(io.host, unbox(output));
            Ok(())
        } else if output.is::<ChunkWritten>() {
            unbox::<ChunkWritten>(output).0.map(|incoming| self.chunk_written(incoming))
        } else if output.is::<ChunkRead>() {
            self.lender.chunk_read(unbox(output))
        } else {
            unbox::<()>(output);
            Ok(())
        }
    }

    /// Does whatever the last event made possible.
    pub(crate) fn advance(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        self.advance_proposal(io);
        if self.membership.is_none() {
            self.advance_copier(io);
        }
        self.lender.advance(io, &mut self.store);
        self.advance_duty(io);
        self.pass_on_syncs(io);
        self.apply(io)?;
        self.admit(io);
        self.forward(io);
        self.look_up_reads(io);
        self.store.flush(io.host);
        if self.store.log.is_syncing() && !self.sync_timer.is_running() {
            self.sync_timer.start(io.host.now());
        }
        Ok(())
    }

    fn status(&self, now: Instant) -> Status {
        let log = &self.store.log;
        Status {
            boot: self.me.boot,
            promised: log.promised(),
            rank: log.rank(),
            voter: self.voter,
            blank: log.is_blank(),
            route: self.route,
            hears: self.peers.heard(now).map(|(node, _)| node).collect(),
            content: self.membership.is_some() && self.complaint(now).is_none(),
            proposing: self.proposal.as_ref().is_some_and(Proposal::is_public),
            level: self.membership.is_none() && self.is_level(now) && !self.sync_timer.is_slow(now),
            congested: self.store.is_congested(),
            sync_ms: (self.sync_timer.last_sync(now).as_micros() / 1_000) as u32,
        }
    }

    fn heartbeat(&mut self, io: &mut Io<'_>) {
        let status = self.status(io.host.now());
        io.send_to_peers(all_nodes(), &Message::Heartbeat(status));
    }

    fn on_status(&mut self, io: &mut Io<'_>, from: NodeId, status: Status) {
        self.peers.record(from, status, io.host.now());
        if let Some(route) = status.route {
            self.learn_route(route);
            self.learn_of_start(io, route.epoch);
        }
        self.learn_of_start(io, status.rank.epoch);
    }

    fn learn_route(&mut self, route: Route) {
        if self.route.is_none_or(|known| known.epoch < route.epoch) {
            self.route = Some(route);
            self.force = None;
        }
    }

    /// An epoch that has started has sealed all before it, whether or not this node was asked.
    fn learn_of_start(&mut self, io: &mut Io<'_>, epoch: Epoch) {
        if epoch > self.store.log.promised() {
            sometimes!(io.host, self.membership.is_some(), "chain.member_learns_it_was_replaced");
            self.promise(io, epoch);
        }
    }
}

fn unbox<T: Any>(output: Box<dyn Any + Send>) -> T {
    *output.downcast().expect("no job has another kind of output")
}
