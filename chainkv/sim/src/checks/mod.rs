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
//! 2. Call it from the method of [`Checks`] that sees its event, here or in an `on_*.rs`. Pass a
//!    verdict on speed or resources to `defer`. If `check_disks` calls it, list its property there too.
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
mod on_event;
mod on_finish;
mod on_message;
mod operations;
mod pace;
mod rebuild;
mod refusals;
pub mod replies;
mod rising_map;
mod room;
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
pub use endings::{Ending, Endings, STALL_BYTES, STALLED_FOR, Unanswered};
pub use excuses::{has_low_latency, may_silence};
pub use pace::Pace;
pub use waits::Waits;

use crate::record::{Hint, Record};
use crate::workload::{RESTING_CLIENTS, Workload};
use agreement::Agreement;
use availability::Availability;
use chainkv_core::{Config, Message, NODES};
use churn::Churn;
use durability::{Context, Durability};
use durable_log::DurableLogs;
use efficiency::Efficiency;
use files::Files;
use handlers::Handlers;
use lease::Leases;
use log_size::LogSize;
use membership::Membership;
use on_message::Watched;
use rebuild::Rebuilds;
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use reprise::{Damage, Inspector, NodeId, Service, Setup, Span};
use room::Room;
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
    /// Each disk's capacity, if that is limited.
    room: Option<Room>,
    /// When a node last accepted an order to recover, unless all five have served in one chain since.
    ordered_at: Option<Span>,
    /// Whether any write has succeeded, so that first boot is over.
    has_served: bool,
    config: Config,
    /// Whether the run is to end with a backup and a restore.
    ends_with_backup: bool,
    /// The first violation of availability, efficiency or a resource limit. A wrong answer matters
    /// more and often comes with one of these, so it is reported only if nothing else fails.
    deferred: Option<Violation>,
    /// Decoding every message would cost more than all the checks, so kinds are looked at first.
    watched: [Watched; Message::KINDS.len()],
}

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
use view;

impl Checks {
    pub fn new(setup: &Setup<'_>, config: &Config) -> Checks {
        let disk_bytes = Some(setup.settings["disk_bytes"]).filter(|&bytes| bytes > 0);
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
            rebuilds: Rebuilds::new(disk_bytes.is_some()),
            silence: Silence::new(&config.settings),
            service: ServiceRecord::new(&config.settings),
            storms: Storms::default(),
            unlucky_disks: UnluckyDisks::new(setup, &config.settings),
            has_low_latency: has_low_latency(setup, &config.settings),
            fits_timeouts: excuses::fits_timeouts(setup, &config.settings),
            read_latency: Span::micros(setup.settings["read_latency_us"]),
            room: disk_bytes.map(|bytes| Room::new(&config.settings, bytes)),
            ordered_at: None,
            has_served: false,
            config: config.clone(),
            ends_with_backup: setup.settings["backup"] == 1,
            deferred: None,
            watched: Watched::by_kind(),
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
            let has_outgrown = |node| {
                self.room
                    .as_ref()
                    .is_some_and(|room| room.is_outgrown(world, record, &self.chains, node))
            };
            let verdict = self.availability.check(view!(self, world, record), has_outgrown);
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

    /// A process has ended by itself. A full disk is then one more failure, though no fault shows it.
    pub fn exited(&mut self, world: &dyn Inspector, record: &Record, node: NodeId) {
        let is_needed =
            |room: &Room| room.check_is_needed(world, record, &self.chains, node).is_ok();
        if self.room.as_ref().is_some_and(is_needed) {
            self.service.excuse_moment(world.now());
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
