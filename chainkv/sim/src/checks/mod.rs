//! The properties, one to a file, and the dispatch of events to them.
//!
//! A symptom is part of a finding's identity. It must name the way in which a property broke, and
//! never a key, a node or a time.
//!
//! A check states something that a client or an operator was promised. It may read the settings,
//! but never copies one of the store's constants, nor models what a node has heard.
//!
//! To add a check:
//!
//! 1. Write it in a file of its own, as `money.rs` is. List a new property in [`PROPERTIES`].
//! 2. Call it from the method of [`Checks`] that sees its event. Pass a verdict on speed or
//!    resources to `defer`. If `check_disks` calls it, list its property there too.
//! 3. In `tests/checks/firing`, break the store with an `InjectedBug`, and give that to `fires`.
//!    Run `cargo nextest run -p chainkv-sim --test checks`.
//! 4. List it in `docs/chainkv/checks.md`, and look for false alarms as that page says.

mod agreement;
mod availability;
mod backup;
mod chains;
mod churn;
mod durability;
mod durable_log;
mod efficiency;
mod endings;
mod excuses;
mod files;
mod handlers;
mod lease;
mod ledger;
mod lineages;
mod linearizability;
pub mod liveness;
mod log_size;
pub mod losses;
mod membership;
mod money;
mod operations;
mod pace;
mod rebuild;
mod refusals;
pub mod replies;
mod rising_map;
mod seen_requests;
mod service;
mod silence;
mod stops;
mod storms;
mod unlucky_disks;
mod waits;

pub use chains::Chains;
pub use durable_log::logged_command;
pub use efficiency::check_stalls;
pub use endings::{Ending, Endings, Unanswered};
pub use excuses::{has_low_latency, may_silence};
pub use pace::Pace;
pub use waits::Waits;

use crate::record::{Hint, Record};
use crate::workload::{RESTING_CLIENTS, Workload};
use agreement::Agreement;
use availability::Availability;
use chainkv_core::{CheckEvent, Config, Message, NODES};
use churn::Churn;
use durability::{Context, Durability, Occasion};
use durable_log::DurableLogs;
use efficiency::Efficiency;
use files::Files;
use handlers::Handlers;
use lease::Leases;
use log_size::LogSize;
use membership::Membership;
use rebuild::Rebuilds;
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use reprise::{Damage, Inspector, NodeId, Service, Setup, Span};
use service::ServiceRecord;
use silence::Silence;
use std::collections::BTreeMap;
use storms::Storms;
use unlucky_disks::UnluckyDisks;

pub const PROPERTIES: &[(&str, &str)] = &[
    linearizability::PROPERTY,
    durability::PROPERTY,
    money::PROPERTY,
    agreement::PROPERTY,
    lease::PROPERTY,
    membership::PROPERTY,
    liveness::PROPERTY,
    replies::PROPERTY,
    availability::PROPERTY,
    efficiency::PROPERTY,
    files::PROPERTY,
    losses::PROPERTY,
];

/// The most that a run has, with those that spares have replaced.
const MACHINES: usize = 16;

pub struct Checks {
    pub chains: Chains,
    /// False if the plan reports only properties that the clients' own history decides. The checks
    /// of disks, messages and check events are then not run at all.
    watches_nodes: bool,
    durability: Durability,
    agreement: Agreement,
    leases: Leases,
    membership: Membership,
    efficiency: Efficiency,
    log_size: LogSize,
    availability: Availability,
    churn: Churn,
    files: Files,
    handlers: Handlers,
    rebuilds: Rebuilds,
    silence: Silence,
    service: ServiceRecord,
    storms: Storms,
    unlucky_disks: UnluckyDisks,
    has_low_latency: bool,
    fits_timeouts: bool,
    read_latency: Span,
    are_disks_small: bool,
    /// When a node last accepted an order to recover, unless all five have served in one chain since.
    ordered_at: Option<Span>,
    /// Whether any write has succeeded, so that first boot is over.
    has_served: bool,
    /// The nodes' configuration, if the run is to end with a backup and a restore.
    backup: Option<Config>,
    /// The first violation of availability, efficiency or a resource limit. A wrong answer matters
    /// more and often comes with one of these, so it is reported only if nothing else fails.
    deferred: Option<Violation>,
    /// Decoding every message would cost more than all the checks, so kinds are looked at first.
    watched: [Watched; Message::KINDS.len()],
}

/// What a kind of message needs.
#[derive(Clone, Copy, PartialEq)]
enum Watched {
    /// An answer to a renewal request, which is decoded when it arrives too.
    Renewed,
    Renew,
    /// An answer to a proposer, or its request to confirm.
    Vote,
    ReadDone,
    Heartbeat,
    /// It shows that a snapshot is being transferred between the two nodes.
    Snapshot,
    /// The sender lends a snapshot.
    Loan,
    /// Data for a node that is catching up.
    Chunk,
    Fetch,
    /// Any other part of a chain change.
    Control,
    Nothing,
}

/// A longer answer to a node that is catching up holds something to copy.
const EMPTY_ANSWER_BYTES: usize = 48;

/// What the checks of availability, efficiency and resource limits look at.
#[derive(Clone, Copy)]
struct View<'a> {
    world: &'a dyn Inspector,
    record: &'a Record,
    chains: &'a Chains,
    agreement: &'a Agreement,
    logs: &'a DurableLogs,
}

/// A [`View`] that leaves those checks free to be borrowed.
macro_rules! view {
    ($checks:ident, $world:ident, $record:ident) => {
        &View {
            $world,
            $record,
            chains: &$checks.chains,
            agreement: &$checks.agreement,
            logs: $checks.durability.logs(),
        }
    };
}

impl Checks {
    pub fn new(setup: &Setup<'_>, config: &Config) -> Checks {
        let watched = Message::KINDS.map(|kind| match kind {
            "renewed" => Watched::Renewed,
            "renew" => Watched::Renew,
            "sealed" | "confirm" | "confirmed" => Watched::Vote,
            "read_done" => Watched::ReadDone,
            "heartbeat" => Watched::Heartbeat,
            "snapshot_offer" | "snapshot_fetch" | "snapshot_keep" => Watched::Snapshot,
            "snapshot_lent" => Watched::Loan,
            "fetched" | "snapshot_chunk" => Watched::Chunk,
            "fetch" => Watched::Fetch,
            "seal" => Watched::Control,
            _ => Watched::Nothing,
        });
        let are_disks_small = setup.settings["disk_bytes"] > 0;
        Checks {
            chains: Chains::default(),
            watches_nodes: true,
            durability: Durability::new(config.clone()),
            agreement: Agreement::default(),
            leases: Leases::default(),
            membership: Membership::default(),
            efficiency: Efficiency::new(setup),
            log_size: LogSize::new(&config.settings),
            availability: Availability::new(&config.settings),
            churn: Churn::new(&config.settings),
            files: Files::new(&config.settings),
            handlers: Handlers::default(),
            rebuilds: Rebuilds::new(are_disks_small),
            silence: Silence::new(&config.settings),
            service: ServiceRecord::new(&config.settings),
            storms: Storms::default(),
            unlucky_disks: UnluckyDisks::new(setup, &config.settings),
            has_low_latency: has_low_latency(setup, &config.settings),
            fits_timeouts: excuses::fits_timeouts(setup, &config.settings),
            read_latency: Span::micros(setup.settings["read_latency_us"]),
            are_disks_small,
            ordered_at: None,
            has_served: false,
            backup: (setup.settings["backup"] == 1).then(|| config.clone()),
            deferred: None,
            watched,
        }
    }

    /// The run has begun.
    pub fn begin(&mut self, world: &dyn Inspector) {
        let from_history = [linearizability::PROPERTY, liveness::PROPERTY, replies::PROPERTY];
        let mut others = PROPERTIES.iter().filter(|property| !from_history.contains(property));
        self.watches_nodes = world.is_searched() || others.any(|(name, _)| world.reports(name));
    }

    /// An order to recover changes the chain and holds writes up, whatever the faults are. It may also
    /// leave nodes out until an operator comes.
    pub fn excuse_delays(&mut self, now: Span) {
        self.ordered_at = Some(now);
        self.service.set_excused(true, now);
    }

    /// A write that was sent at `called` has succeeded, which may show that a recovery is over.
    fn end_excuse(&mut self, called: Span, now: Span) {
        let began = self.ordered_at.zip(self.chains.current()).map(|(at, it)| at.max(it.1.at));
        if began.is_some_and(|began| began < called) && self.chains.is_whole() {
            self.ordered_at = None;
            self.service.set_excused(false, now);
        }
    }

    fn has_time_limits(&self) -> bool {
        self.has_low_latency && self.ordered_at.is_none()
    }

    /// A client was told that an operation was carried out.
    pub fn answered(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        op: OpId,
    ) -> Result<(), Violation> {
        let is_read = record.history.input(op).is_read();
        if !is_read {
            let called = record.details(op).called.at;
            self.chains.acknowledged(called, world.now());
            self.end_excuse(called, world.now());
        }
        if !self.watches_nodes {
            return Ok(());
        }
        if is_read {
            if record.details(op).client >= RESTING_CLIENTS {
                self.efficiency.read(record, op, world.now());
            }
            lease::check_mode(record, op)?;
            money::check_audit(record, op)
        } else {
            if record.details(op).client >= RESTING_CLIENTS {
                self.efficiency.answered(world, record, op);
            }
            let position = record.details(op).hint.and_then(Hint::position).unwrap_or_default();
            let lineage = self.chains.lineage_of(position.epoch);
            self.chains.losses.acknowledged_in(lineage, position);
            self.durability.acknowledged(&Context { world, record, chains: &self.chains }, op)?;
            if self.chains.losses.may_lose(record.details(op).called.at) {
                self.availability.note_progress(world.now());
                return Ok(());
            }
            self.chains.losses.acknowledged(position);
            self.has_served = true;
            self.availability.acknowledged(view!(self, world, record), op);
            self.defer(world, self.files.check_window(view!(self, world, record)));
            Ok(())
        }
    }

    #[inline]
    pub fn defer(&mut self, world: &dyn Inspector, verdict: Result<(), Violation>) {
        // Slowness leads to no wrong answer, so a search need not hear of it.
        if verdict.as_ref().is_err_and(|it| world.reports(&it.property))
            && let Err(mut violation) = world.reported(verdict)
        {
            violation.events.push(world.event_number());
            self.deferred.get_or_insert(Violation { at: Some(world.now()), ..violation });
        }
    }

    pub fn every_second(&mut self, world: &dyn Inspector, record: &Record) {
        if self.has_time_limits() && self.watches_nodes {
            let verdict = self.availability.check(view!(self, world, record));
            self.defer(world, verdict);
        }
        for node in (0..NODES as u8).map(NodeId) {
            self.check_stop(world, node);
        }
    }

    fn check_stop(&mut self, world: &dyn Inspector, node: NodeId) {
        if self.watches_nodes {
            self.defer(world, stops::check(world, &self.chains, node));
        }
    }

    pub fn service(&self, record: &Record, workload: &Workload) -> Option<Service> {
        let reads_late = |client| workload.connections.reads_late(client);
        self.has_low_latency.then(|| self.service.service(record, reads_late))
    }

    pub fn emitted(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        node: NodeId,
        event: &CheckEvent,
    ) -> Result<(), Violation> {
        self.chains.emitted(world, node, event);
        match event {
            CheckEvent::ChainStarted(_) => self.service.note_members(&self.chains, world.now()),
            CheckEvent::Stopping | CheckEvent::DamageFound | CheckEvent::Superseded => {
                self.service.excuse_moment(world.now())
            }
            _ => {}
        }
        if !self.watches_nodes {
            return Ok(());
        }
        self.check_process(world, node, event)?;
        let context = &Context { world, record, chains: &self.chains };
        match *event {
            CheckEvent::LeavesToMend => membership::check_damage_is_real(&self.chains, node),
            CheckEvent::DamageFound => {
                // Its files will be set aside, and their names used again.
                self.rebuilds.forget(node);
                self.durability.damaged(node);
                membership::check_damage_is_real(&self.chains, node)?;
                membership::check_can_be_spared(&self.chains, node)
            }
            CheckEvent::Superseded => {
                self.rebuilds.forget(node);
                self.durability.damaged(node);
                Ok(())
            }
            CheckEvent::Outdated => {
                self.log_size.down(node);
                self.rebuilds.forget(node);
                self.durability.damaged(node);
                membership::check_is_outdated(&self.chains, node)
            }
            CheckEvent::Booted(_) => {
                self.durability.audit(context, node, Occasion::Boot)?;
                self.handlers.booted(world, node);
                Ok(())
            }
            CheckEvent::ChainStarted(ref chain) => {
                self.durability.chain_started(context)?;
                if self.fits_timeouts && self.ordered_at.is_none() && self.has_served {
                    let is_unlucky = self.unlucky_disks.explain_change(world.now());
                    let view = view!(self, world, record);
                    self.defer(world, churn::check_has_cause(view, self.read_latency, is_unlucky));
                }
                if self.has_time_limits() && self.has_served {
                    let verdict = self.churn.chain_started(view!(self, world, record), chain);
                    self.defer(world, verdict);
                }
                self.leases.chain_started(world, &self.chains, node, chain)
            }
            CheckEvent::Checkpointed { index } => {
                self.durability.checkpointed(context, node)?;
                let verdict = self.files.checkpointed(view!(self, world, record), node, index);
                self.defer(world, verdict);
                if self.chains.may_be_corrupt(node) {
                    return Ok(());
                }
                self.log_size.checkpointed(view!(self, world, record), node, index)
            }
            CheckEvent::LogReplaced { last, kept } => {
                self.durability.log_replaced(context, node, last, kept)
            }
            CheckEvent::LogTrimmed => {
                self.log_size.trimmed(node);
                self.files.trimmed(view!(self, world, record), node);
                Ok(())
            }
            CheckEvent::SnapshotSaved { lender, bytes } => {
                let verdict = self.rebuilds.saved(world, &self.chains, (node, lender), bytes);
                self.defer(world, verdict);
                Ok(())
            }
            CheckEvent::SnapshotDiscarded => {
                self.rebuilds.forget(node);
                Ok(())
            }
            CheckEvent::SnapshotInstalled => {
                self.rebuilds.forget(node);
                self.files.forget(node);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The checks that follow a process, on whichever machine it runs.
    fn check_process(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        event: &CheckEvent,
    ) -> Result<(), Violation> {
        let losses = &self.chains.losses;
        match *event {
            CheckEvent::Applied { request, index, reply_hash, lineage, .. } => {
                self.agreement.applied(world, node, request, (lineage, index), reply_hash)
            }
            CheckEvent::ReadArrived(read) => {
                self.leases.read_arrived(world, node, read);
                Ok(())
            }
            CheckEvent::ReadServed { read, leased, after_round } => {
                self.leases.read_served(world, &self.chains, node, read, (leased, after_round))
            }
            CheckEvent::LeaseGranted { round } => self.leases.granted(node, round),
            CheckEvent::ChainStarted(ref chain) => {
                losses.check_recovery(self.chains.lineage_of(chain.epoch), chain)
            }
            _ => Ok(()),
        }
    }

    pub fn sent(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let Some(kind) = Message::kind(bytes).filter(|_| self.watches_nodes) else { return Ok(()) };
        self.unlucky_disks.look_at(world, from);
        let verdict = self.storms.check_copies(world, &self.chains, (from, to), bytes);
        if verdict.is_err() {
            self.defer(world, verdict);
        }
        match self.watched[kind] {
            Watched::Nothing => return Ok(()),
            Watched::Renewed | Watched::Renew => return self.decode_sent(world, from, bytes),
            Watched::ReadDone => return self.leases.answer_sent(from),
            Watched::Vote | Watched::Fetch => self.decode_sent(world, from, bytes)?,
            // Each heartbeat goes to every peer, and is read once.
            Watched::Heartbeat if to.0 == u8::from(from.0 == 0) => {
                self.leases.heartbeat(from, bytes);
                self.availability.heartbeat(&self.chains, from, bytes);
                self.handlers.heartbeat(world, from);
                let verdict = self.silence.heartbeat(world, from);
                self.defer(world, verdict);
            }
            Watched::Snapshot => self.log_size.transferring(from, world.now()),
            Watched::Loan => self.log_size.lending(from, world.now()),
            Watched::Chunk if bytes.len() > EMPTY_ANSWER_BYTES => {
                self.availability.note_progress(world.now());
            }
            Watched::Heartbeat | Watched::Chunk | Watched::Control => {}
        }
        let verdict = self.storms.sent(world, (from, to), kind, bytes);
        self.defer(world, verdict);
        Ok(())
    }

    fn decode_sent(
        &mut self,
        world: &dyn Inspector,
        from: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        match Message::decode(bytes) {
            Some(Message::Renew { epoch, round }) => {
                self.leases.renewal_sent(world, from, epoch, round)
            }
            Some(Message::Renewed { epoch, .. }) => {
                self.membership.vouched(&self.chains, from, epoch)?;
            }
            Some(Message::Sealed { status, .. }) => {
                self.leases.sealed(from);
                self.membership.sealed(world, from, status.promised);
            }
            Some(Message::Fetch { last, .. }) => self.rebuilds.fetches_after(from, last.index),
            Some(Message::Confirm { chain, quorum, .. }) => {
                self.availability.quorum_named(&self.chains, chain.epoch, &quorum)
            }
            Some(Message::Confirmed { epoch }) => self.membership.confirmed(from, epoch)?,
            _ => {}
        }
        Ok(())
    }

    pub fn delivered(&mut self, world: &dyn Inspector, from: NodeId, to: NodeId, bytes: &[u8]) {
        let Some(kind) = Message::kind(bytes).filter(|_| self.watches_nodes) else { return };
        self.storms.delivered((from, to), bytes);
        if self.watched[kind] == Watched::Snapshot {
            self.log_size.transferring(to, world.now());
        } else if self.watched[kind] == Watched::Renewed
            && let Some(Message::Renewed { epoch, round, .. }) = Message::decode(bytes)
        {
            self.leases.answered(world, &self.chains, (from, to), epoch, round);
        }
    }

    /// A process has ended by itself. A full disk is then one more failure, though no fault shows it.
    pub fn exited(&mut self, now: Span) {
        if self.are_disks_small {
            self.service.excuse_moment(now);
        }
    }

    pub fn down(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        node: NodeId,
    ) -> Result<(), Violation> {
        self.check_stop(world, node);
        self.chains.down(world.now(), node);
        self.service.note_members(&self.chains, world.now());
        if !self.watches_nodes {
            return Ok(());
        }
        self.files.forget(node);
        self.silence.down(node);
        self.leases.down(node);
        self.membership.down(node);
        self.log_size.down(node);
        self.durability.down(&Context { world, record, chains: &self.chains }, node)
    }

    pub fn damaged(&mut self, damage: Damage) {
        self.chains.damaged(damage);
        self.rebuilds.forget(damage.node);
        self.durability.damaged(damage.node);
    }

    /// Wrong answers come first, because they often cause a stall, and seldom the other way round.
    pub fn finish(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        workload: &Workload,
    ) -> Result<(), Violation> {
        let checked = match record.may_branch() {
            true => self.chains.losses.lineages.check(world, record),
            false => linearizability::check(world, record, &record.history),
        };
        let checked = checked.or_else(|found| {
            if !found.kind().is_bug() {
                let context = Context { world, record, chains: &self.chains };
                // If this is ignored, the rest of the history is still in doubt.
                world.reported(refusals::check(&mut self.durability, &context))?;
            }
            Err(found)
        });
        let undecided = match checked {
            Err(doubt) if !doubt.kind().is_bug() => Some(doubt),
            decided => world.reported(decided).map(|()| None)?,
        };
        world.reported(self.check_disks(world, record, workload))?;
        world.reported(liveness::check_recovered(
            record,
            &self.chains,
            workload,
            self.are_disks_small,
        ))?;
        if let Some(rest) = workload.recovery_client.rests_from().filter(|_| self.watches_nodes) {
            world.reported(self.efficiency.check(record, &self.chains, rest))?;
        }
        let deferred = self.deferred.take().or(self.handlers.violation.take());
        world.reported(deferred.map_or(Ok(()), Err))?;
        undecided.filter(|_| world.reports(linearizability::PROPERTY.0)).map_or(Ok(()), Err)
    }

    fn check_disks(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        workload: &Workload,
    ) -> Result<(), Violation> {
        let checked = [durability::PROPERTY, agreement::PROPERTY, money::PROPERTY, files::PROPERTY];
        if !world.is_searched() && !checked.iter().any(|(name, _)| world.reports(name)) {
            return Ok(());
        }
        let disks =
            self.durability.recover_all(&Context { world, record, chains: &self.chains })?;
        let rest = workload.recovery_client.rests_from();
        let is_at_rest = rest.is_some() && self.has_low_latency;
        // On a small disk, a checkpoint may not fit.
        let has_room = !self.are_disks_small;
        for (node, disk) in disks.iter().filter(|_| is_at_rest && has_room) {
            self.defer(world, self.files.check_at_rest(*node, disk));
        }
        world.reported(agreement::check_contents(&self.chains, disks).and_then(|agreed| {
            agreed.map_or(Ok(()), |(node, contents)| money::check_contents(node, &contents))
        }))?;
        match self.backup.take().zip(self.chains.intact().last()) {
            Some((config, node)) => backup::check(world, &Config { node, ..config }),
            None => Ok(()),
        }
    }

    /// How near the store came to the limits that leave room for bad luck.
    pub fn report(&self, into: &mut BTreeMap<String, u64>) {
        let counts = [
            ("outage_seconds", self.availability.longest.as_micros() / 1_000_000),
            ("needless_chain_changes", self.churn.needless.len() as u64),
            ("members_left_out", self.churn.shortened.len() as u64),
            ("repeats_in_a_second", self.storms.most.into()),
        ];
        self.chains.losses.report(into);
        if self.watches_nodes {
            into.extend(counts.map(|(name, count)| (name.into(), count)));
        }
    }
}
