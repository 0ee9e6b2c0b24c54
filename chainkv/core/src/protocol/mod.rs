//! Chain replication with no master. A disk may have been wiped or rolled back, so the protocol
//! trusts what a running process remembers, but never the disk of a single restarted node.
//!
//! Four parts keep their own state: `replication`, `reads`, `reconfiguration` and `catch_up`. A
//! fifth, `health`, detects failures. Handlers only change state; [`Protocol::advance`] then does
//! whatever has become possible, so that no step depends on which event enabled it.

mod backlog;
mod backup;
mod catch_up;
mod dear_reads;
mod health;
mod heartbeats;
mod keep;
mod lease;
mod lineages;
mod mend;
mod pace;
mod probes;
mod reads;
mod reconfiguration;
mod replication;
mod report;
mod room;
mod submit;
mod timeouts;
mod waits;

pub use report::Role;
pub(crate) use timeouts::TICK;
pub use waits::Wait;

use crate::engine::StorageError;
use crate::io::{Io, info, warning};
use crate::job::JobOutput;
use crate::message::is_node;
use crate::storage::{Incoming, SeatFile, Store};
use crate::{Entry, Epoch, Member, Message, Position, Processes, Route, Settings, Slowness};
use catch_up::{CatchUp, Fetched, Need, Sender};
use dear_reads::DearReads;
use health::{Health, Sample, Verdict};
use keep::Keep;
use lineages::Lineages;
use mend::Mending;
use reads::{Read, Reads};
use reconfiguration::Reconfiguration;
use replication::Membership;
use reprise_host::{DiskError, Instant, NodeId, Span, buggify, sometimes};
use room::{LogRoom, Room};
use timeouts::{HEARTBEAT_AGE, SHORT_SILENCE};

pub(crate) struct Protocol {
    pub(crate) me: Member,
    /// The newest serving chain that this node knows of.
    pub(crate) route: Option<Route>,
    settings: Settings,
    store: Store,
    seat: SeatFile,
    /// The epoch of the last START that names this process and that it has synced.
    voted_in: Option<Epoch>,
    voted_series: Epoch,
    processes: Processes,
    lineages: Lineages,
    keep: Option<Keep>,
    /// This node's part in the epoch that it has promised, if it has confirmed one.
    membership: Option<Membership>,
    /// When this process last renewed the lease of a tail that reads by that alone, or else when it booted.
    /// It outlives each epoch.
    renewed_at: Instant,
    reads: Reads,
    dear_reads: DearReads,
    unsent: submit::Unsent,
    reconfiguration: Reconfiguration,
    catch_up: CatchUp,
    room: Room,
    log_room: LogRoom,
    /// The snapshot for whose sake this process has emptied a used disk, in its present lineage.
    emptied_for: Option<Position>,
    sender: Sender,
    health: Health,
    /// What the log last said is slow about this node.
    logged_slowness: Option<Slowness>,
    ticks: u64,
    /// When a tick last sent a heartbeat.
    beat_at: Instant,
    mending: Mending,
}

impl Protocol {
    pub(crate) fn new(
        io: &mut Io<'_>,
        me: Member,
        settings: Settings,
        mut store: Store,
        seat: SeatFile,
    ) -> Protocol {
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
        io.outbox.lineage = log.lineage().id;
        Protocol {
            me,
            route: None,
            settings,
            catch_up: CatchUp::new(io, &mut store),
            room: Room::default(),
            log_room: LogRoom::Enough,
            emptied_for: None,
            lineages: Lineages::default(),
            store,
            seat,
            voted_in: None,
            voted_series: Epoch::default(),
            processes: Processes::default(),
            keep: None,
            membership: None,
            renewed_at: io.host.now(),
            reads: Reads::default(),
            dear_reads: DearReads::default(),
            unsent: submit::Unsent::new(),
            reconfiguration: Reconfiguration::default(),
            sender: Sender::default(),
            health: Health::new(me.node, settings),
            logged_slowness: None,
            ticks: 0,
            beat_at: io.host.now(),
            mending: Mending::default(),
        }
    }

    pub(crate) fn receive(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        message: Message,
    ) -> Result<(), StorageError> {
        match message {
            Message::Heartbeat { status, seat, processes, sent } => {
                self.on_heartbeat(io, from, status)?;
                // The counts of one that was overtaken would pass for late arrivals.
                if self.health.peers.latest(from).is_some_and(|(latest, _)| *latest == status) {
                    self.health.losses.count(from, status.boot, sent[io.me.index()], io.host.now());
                    self.try_link(io, from);
                }
                if status.lineage.id == self.lineage().id {
                    processes.iter().for_each(|processes| self.processes.merge(processes));
                    self.hear_seat(from, status.boot, seat);
                }
            }
            Message::Submit { entry, time_left_ms, is_urgent } => {
                self.on_submit(io, entry, Span::millis(time_left_ms.into()), is_urgent)
            }
            Message::Append { epoch, after, entries } => self.on_append(io, epoch, after, entries),
            Message::Synced { epoch, index } => self.on_synced(epoch, index),
            Message::Ack { epoch, index } => self.on_ack(io, epoch, index),
            Message::Read { read, mode, commands } => {
                self.on_read(io, Read::new(from, read, commands), mode)?;
            }
            Message::Renew { epoch, round, reads_alone } => {
                self.on_renew(io, from, epoch, round, reads_alone)
            }
            Message::Renewed { epoch, round, wall } => {
                self.on_renewed(io, from, epoch, round, wall)?
            }
            Message::Seal { epoch } => self.on_seal(io, from, epoch),
            Message::Sealed { status, seat, processes, unrenewed_ms } => {
                let unrenewed_for = Span::millis(unrenewed_ms.into());
                self.on_sealed(io, from, status, seat, &processes, unrenewed_for)
            }
            Message::Confirm { chain, quorum, log, processes, child } => {
                self.on_confirm(io, chain, &quorum, log, &processes, child)
            }
            Message::Confirmed { epoch } => self.on_confirmed(io, from, epoch),
            Message::Fetch { last, matched, extra_bytes } => {
                self.sender.on_fetch(io, &mut self.store, from, (last, matched), extra_bytes)
            }
            Message::Fetched { after, entries, last_position, committed, history } => {
                let fetched = Fetched { after, entries, last_position, committed, history };
                self.learn_of_start(io, last_position.epoch);
                let need = self.need();
                let end = Entry::end_of(&fetched.entries, after);
                if self.copy_limit().is_none_or(|limit| end <= limit)
                    && self.may_merge(io, from, &fetched)?
                    && self.catch_up.on_fetched(io, &mut self.store, need, from, fetched)
                {
                    self.copied_from(io, from);
                }
            }
            Message::SnapshotOffer { snapshot } => {
                self.catch_up.on_snapshot_offer(io, &mut self.store, from, snapshot)
            }
            Message::SnapshotFetch { reach, file, offset, length, verify } => {
                let answer =
                    self.store.lend(io.host, (from, reach), (file, offset, length), verify);
                answer.into_iter().for_each(|answer| self.send_lent(io, from, answer));
            }
            Message::SnapshotChunk { .. } | Message::SnapshotLent { .. } => {
                if let Some(bytes) = self.catch_up.snapshot.download.receive(io, from, message) {
                    self.catch_up.lender_answered(io, &self.health, from, bytes);
                    self.copied_from(io, from);
                }
            }
            Message::SnapshotKeep { after } => self.sender.on_keep(&self.store, from, after),
            Message::Probe { number: None, .. } => {}
            Message::Probe { number: Some(number), .. } => {
                io.send(from, Message::Probed { number })
            }
            Message::Probed { number } => {
                let now = io.host.now();
                self.probe_links(io, Some((from, number)), now);
            }
            Message::Ping { number, missed, .. } => self.on_ping(io, from, number, missed),
            Message::Pong { number, missed, .. } => {
                self.health.peers.trials.answered(from, number, io.host.now());
                self.health.lookout.report(from, missed, Some(number))
            }
            Message::Registered { .. }
            | Message::Written { .. }
            | Message::ReadDone { .. }
            | Message::ReadRefused { .. } => unreachable!("these are the gateway's"),
        }
        Ok(())
    }

    fn send_lent(&mut self, io: &mut Io<'_>, borrower: NodeId, answer: Message) {
        self.reconfiguration.copy_advanced(io, Some(borrower));
        self.sender.serves(borrower, true);
        io.send(borrower, answer);
    }

    /// The gateway's oldest command has `waited` so long.
    pub(crate) fn tick(&mut self, io: &mut Io<'_>, waited: Span) {
        let now = io.host.now();
        self.ticks += 1;
        let complaints = |it: &Protocol| {
            let is_limited = it.health.capacity.rates().limit > 0;
            let is_busy = !it.health.peers.busy_links.is_empty();
            (it.health.slow(), it.health.calls_race, is_limited, is_busy)
        };
        let before = complaints(self);
        io.outbox.links.tick(io.host);
        self.health.peers.busy_links = io.outbox.links.busy();
        self.tick_health(io, waited, now);
        self.tick_probes(io, now);
        self.tick_pace(io, now);
        self.tick_replication(io);
        self.tick_reads(io);
        self.store.free_space.tick(io.host);
        self.store.unseen_loss.tick(io.host);
        self.sender.tick();
        self.store.tick_loans(io.host);
        // Their jobs would keep a snapshot from being installed.
        if self.membership.is_some() {
            self.store.tick_scrub(io.host);
            self.store.keep_count_up(io.host);
            self.store.save_old_changes(io.host);
        }
        self.tick_room(io);
        self.tick_keep(io);
        self.seat.tick(io.host);
        self.tick_reconfiguration(io, now);
        self.catch_up.wait_for_busy_source(&self.health, self.me.node, now);
        self.catch_up.tick(io, &self.store, self.membership.is_some(), now);
        // The first tick comes at any time after the boot, and the first heartbeat a tick later.
        let is_due = self.ticks == 2 || now.since(self.beat_at) >= HEARTBEAT_AGE;
        if is_due {
            self.beat_at = now;
        }
        let is_urgent = Span::millis(self.settings.silence_ms) < SHORT_SILENCE
            || (self.health.is_chain_late && self.health.has_time_to_spare())
            || self.health.tries_links
            || complaints(self) != before;
        if (is_due || is_urgent) && !buggify!(io.host, "heartbeat.skip") {
            self.heartbeat(io);
        }
        if self.ticks.is_multiple_of(64) && buggify!(io.host, "checkpoint.early") {
            self.store.begin_checkpoint(io.host);
        }
    }

    fn tick_health(&mut self, io: &mut Io<'_>, waited: Span, now: Instant) {
        let late = (Span::millis(self.settings.slow_ms) * 4).min(TICK);
        let has_late_read = self.has_read_older_than(late, now);
        let store = &mut self.store;
        let has_late_lookup = store.tick_lookups();
        let step_age = store.step_began().map_or(Span::ZERO, |began| now.since(began));
        let committed = store.committed();
        let has_started = self.membership.as_ref().is_some_and(|it| it.has_started_by(committed));
        let sample = Sample {
            committed,
            last: store.log.last().index,
            is_serving: has_started,
            is_idle: (has_started && committed == store.log.last().index)
                || self.reconfiguration.is_proposing(),
            last_chain: store.last_chain().into_iter().flat_map(|it| it.nodes()).collect(),
            is_voter: self.voted_in.is_some(),
            is_congested: store.is_congested(),
            has_late_work: waited >= late || has_late_read || has_late_lookup || step_age >= TICK,
            roomless_for: if store.lacks_room() { step_age } else { Span::ZERO },
            lookups: store.lookups_under_way() as u32,
            link_usage: io.outbox.links.usage(self.health.is_racing),
            client_traffic: io.outbox.clients.tick(),
            draining_links: io.outbox.links.draining(),
            is_proposing: self.reconfiguration.is_proposing(),
            open_round: self.membership.as_ref().and_then(|it| it.lease.open_round()),
        };
        self.health.tick(now, sample);
        // A long lookup may be a stuck disk or just much work. A sync tells which.
        if has_late_lookup || self.health.wants_sync(now) {
            sometimes!(io.host, store.log.is_settled(), "health.probes_idle_disk");
            store.log.touch();
        }
        let is_overloaded =
            sample.is_congested && self.health.verdict(now) == Some(Verdict::Overloaded);
        sometimes!(io.host, is_overloaded, "chain.waits_out_overload");
        match (
            core::mem::replace(&mut self.logged_slowness, self.health.slow()),
            self.health.slow(),
        ) {
            (_, Some(Slowness::Stopping)) => {}
            (None, Some(cause)) => {
                let (delays, rates) = (self.health.delays(now), self.health.capacity.rates());
                warning!(
                    io.host,
                    "this node's {cause} is far slower than most: {delays:?}, {rates:?}"
                );
            }
            (Some(cause), None) => info!(io.host, "this node's {cause} has recovered"),
            _ => {}
        }
        if reprise_host::simulating!() {
            self.health.mark_verdict(io.host, now);
        }
    }

    pub(crate) fn log_synced(&mut self, io: &mut Io<'_>) {
        self.store.log.synced();
        self.log_room = LogRoom::Enough;
        self.store.finish_deletion(io.host);
        self.health.syncs.stop(io.host.now());
    }

    pub(crate) fn job_done(
        &mut self,
        io: &mut Io<'_>,
        output: JobOutput,
    ) -> Result<(), StorageError> {
        let store = &mut self.store;
        if output.held_view() {
            store.view_released();
        }
        match output {
            JobOutput::SegmentCreated(Ok(file)) => store.log.segment_created(io.host, file),
            JobOutput::SegmentCreated(Err(error)) => self.on_log_error(io, error)?,
            JobOutput::FilesRemoved(removed) | JobOutput::RestoreForgotten(removed) => removed?,
            JobOutput::SeatWritten(result) => self.seat.written(io.host, result)?,
            JobOutput::FreeSpace(bytes) => {
                store.room_measured(io.host, bytes, self.sender.pinned())
            }
            JobOutput::MarkedRestored(marked) => marked.map(|()| store.marked_restored())?,
            JobOutput::DiskProbed => self.health.reads.stop(io.host.now()),
            JobOutput::JobProbed => self.health.jobs.stop(io.host.now()),
            JobOutput::Checkpointed(result, engine) => {
                let view = store.engine_returned(io.host, result, engine);
                if let Some(view) = self.unless_damaged(io, view)?.flatten() {
                    self.keep_lookups_current();
                    self.store.end_checkpoint(io.host, view, self.sender.pinned());
                }
            }
            JobOutput::Merged(merged) => {
                let merged = store.merged(io.host, merged);
                self.unless_damaged(io, merged)?;
            }
            JobOutput::MergeCommitted(result, engine) => {
                if let Some(view) = store.engine_returned(io.host, result, engine)? {
                    store.merge_committed(io.host, view);
                }
            }
            JobOutput::OlderLogRead(older) => {
                store.log.prepend(*older?);
                store.trim_log(io.host, self.sender.pinned());
            }
            JobOutput::ViewReleased(released) => released?,
            JobOutput::WritesLookedUp(found) => {
                let found = store.writes_looked_up(io.host, found);
                self.unless_damaged(io, found)?;
            }
            JobOutput::ReadLookedUp(id, found) => self.read_looked_up(io, id, found)?,
            JobOutput::ReadOnce(number, share) => self.share_read(io, number, share)?,
            JobOutput::Scanned(id, page) => self.scanned(io, id, page)?,
            JobOutput::PartCounted(part, keys) => self.part_counted(io, part, keys)?,
            JobOutput::LogRead(peer, answer) => {
                let read = store.log_read(io.host, answer);
                let answer = self.unless_damaged(io, read)?.flatten().unwrap_or_default();
                // A request is not progress, since this node's own disk may never answer it.
                if let Some(&Message::Fetched { after, .. }) = answer.first() {
                    self.reconfiguration.log_served(io, peer, after);
                }
                self.sender.read(io, peer, answer);
            }
            JobOutput::Scrubbed(result) => {
                let scrubbed = store.scrubbed(io.host, result);
                let is_sound = self.unless_damaged(io, scrubbed)?.is_some();
                sometimes!(io.host, !is_sound, "scrub.finds_damage");
            }
            JobOutput::Reread(passed) => store.reread(io.host, &passed),
            JobOutput::LoanMade(peer, loan) => {
                let (index, answer) = store.loan_made(peer, loan?);
                if is_node(peer) {
                    self.sender.on_keep(store, peer, index);
                }
                self.send_lent(io, peer, answer);
            }
            JobOutput::ChunkRead(peer, answer) => {
                store.chunk_read(peer);
                match self.unless_damaged(io, answer)? {
                    Some(chunk) => self.send_lent(io, peer, chunk),
                    None => sometimes!(io.host, "copy.source_is_damaged"),
                }
            }
            JobOutput::ChunkWritten(table) => {
                self.catch_up.wake();
                let snapshot = &mut self.catch_up.snapshot;
                match snapshot.download.written(io, table) {
                    Err(DiskError::Full) => self.on_no_room(io),
                    saved => saved?.into_iter().for_each(|bytes| snapshot.table_saved(io, bytes)),
                }
            }
            JobOutput::SnapshotWritten(Err(StorageError::Disk(DiskError::Full))) => {
                self.on_no_room(io)
            }
            JobOutput::EmptyStateMade(empty) => self.empty_state_made(empty?),
            JobOutput::SnapshotWritten(file) => {
                self.catch_up.wake();
                match file {
                    Err(error) if error.is_damage() => self.catch_up.begin_again(io, &error),
                    file => self.catch_up.snapshot.written(io, file?),
                }
            }
            // The next process tries again. To set all the data aside instead would give up an intact replica.
            JobOutput::WritesSaved { saved, is_unexpected } => {
                store.writes_saved(saved?, is_unexpected);
                self.catch_up.wake();
            }
            JobOutput::LossSeen(is_seen) => store.unseen_loss.looked(is_seen),
            JobOutput::SnapshotAdopted(engine) => {
                store.adopted(io.host, engine?);
                self.catch_up.snapshot.written(io, Incoming::default());
                self.keep_room_for_log(io);
            }
        }
        Ok(())
    }

    /// Does whatever the last event made possible.
    pub(crate) fn advance(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        self.advance_proposal(io);
        self.advance_room(io);
        if self.membership.is_none() {
            let (need, checkpoint) = (self.need(), self.store.checkpoint());
            if let Err(unsettled) = self.catch_up.advance(io, &mut self.store, &self.health, need) {
                self.keep_unsettled(io, unsettled, self.is_copy_needed())?;
            }
            if self.store.checkpoint() != checkpoint {
                self.learn_of_start(io, self.store.checkpoint().epoch);
            }
        }
        self.store.hold_merges(self.catch_up.awaits_store());
        self.advance_pending_reply(io);
        self.pass_on_syncs(io);
        self.apply(io)?;
        self.admit(io);
        self.forward(io);
        self.look_up_reads(io);
        self.advance_dear_reads(io)?;
        self.store.flush(io.host);
        self.seat.flush(io.host);
        if self.store.log.is_syncing() && !self.health.syncs.is_running() {
            self.health.syncs.start(io.host.now());
        }
        Ok(())
    }

    fn need(&self) -> Need {
        match self.reconfiguration.need(self.me.node, self.store.log.last()) {
            _ if matches!(self.room, Room::Awaited(_)) => Need::Awaited(None),
            Need::Best if matches!(self.room, Room::Lacking) => Need::Awaited(None),
            Need::Best if self.preserves_backup() => Need::Awaited(None),
            Need::Best if self.copy_limit().is_some_and(|it| it <= self.store.log.last()) => {
                Need::Awaited(None)
            }
            need => need,
        }
    }
}
