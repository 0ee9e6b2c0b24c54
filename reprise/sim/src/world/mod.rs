//! The simulated world: everything in a run except the system itself. That is the machines, the
//! network, the faults and the queue of future events.
//!
//! Nothing here is generic, so an edit to a system does not recompile this module.

mod background_io;
mod bandwidth;
mod checks_made;
mod choices;
mod clients;
mod connections;
mod conversations;
mod directed;
mod due;
mod echoes;
mod faults;
mod foresight;
mod host;
mod host_machine;
mod hostless;
mod inspector;
mod machine;
mod network;
mod os_calls;
mod queue;
mod quiet;
mod recorder;
mod resources;
mod roles;
mod sampling;
mod scheduling;
mod seat;
mod set_up;
mod sites;
mod spares;
mod targets;
mod tcp;
mod time_sync;
mod timers;
mod triggers;
mod wheel;

pub(crate) use directed::{Director, Step};
pub(crate) use due::{Due, Flow, Input, Outgoing};
pub(crate) use foresight::{Foresight, UnfinishedJob};
pub(crate) use host::Context;
pub(crate) use machine::{Power, Task};
pub(crate) use os_calls::SimulatedOs;
pub(crate) use queue::QueuedEvent;
pub(crate) use targets::NodeSet;
pub(crate) use tcp::{DEFAULT_BUFFER_BYTES, Delivery, conn_of};

use crate::disk::FileSystem;
use crate::luck::{Draws, Purpose, mix};
use crate::settings::SimSettings;
use crate::{Damage, Machines, Spec, Survival, System, Watcher};
use reprise_host::{NodeId, TimerId};
use reprise_plan::{Catalog, IgnoredSymptom, Plan, Reporting, Violation};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// A time that never comes.
pub(crate) const NEVER: u64 = u64::MAX;

pub(crate) struct World<'a> {
    pub plan: &'a Plan,
    settings: &'a BTreeMap<String, u64>,
    pub hooks: SystemHooks,
    pub sim_settings: SimSettings,
    pub calm_at: u64,
    quiet_until: u64,
    quiet: quiet::Requests,
    pub chooser: choices::Chooser,

    pub now: u64,
    pub luck: u64,
    pub queue: queue::Queue,
    pub recorder: recorder::Recorder<'a>,
    /// The node whose handler or job is running.
    pub running: Option<NodeId>,
    /// When the watcher next gets a sample of the nodes' states, or [`NEVER`] if it wants none.
    pub next_sample: u64,
    margins: std::cell::RefCell<Vec<(&'static str, u64)>>,
    pub roles: roles::RoleWatch,
    echoes: echoes::Echoes,
    /// The lulls that are in force.
    lulls: Vec<usize>,
    /// Present if the plan asks for reads after writes.
    pub director: Option<Box<Director>>,

    /// The nodes, which faults strike, then the machines of client programs, the operator's, and
    /// places for those that spares replace.
    pub machines: Vec<machine::Machine>,
    pub node_count: u8,
    pub operator: crate::run::Operator,
    first_replaced: u8,
    /// The replaced machine that the checks were last told of.
    old_machine: std::cell::Cell<NodeId>,
    replaced: Vec<spares::Replaced>,
    /// What `save_disk` has saved, by image and node.
    pub images: BTreeMap<(&'a str, NodeId), FileSystem>,
    links: Vec<network::Link>,
    /// For a story: the bytes that were sent over links with a fault, by receiver and kind.
    pub traffic: BTreeMap<(NodeId, u16), u64>,
    connections: connections::Connections,
    tcp: tcp::Tcp,
    conversations: conversations::Conversations,
    client_draws: Vec<Draws>,
    pub faults: Vec<faults::FaultState<'a>>,
    pub sites: sites::Sites,
    pub foresight: Foresight,

    pub damage: Vec<Damage>,
    pub survival: Survival,
    /// Whether a violation, reported or not, has ended the run, or it must restart.
    pub stopped: bool,
    pub must_restart: bool,
    pub violation: Option<Violation>,
    pub ignored: RefCell<Option<Violation>>,
    pub also_ignored: RefCell<Vec<IgnoredSymptom>>,
    pub checks_made: checks_made::ChecksMade,
    /// The statistics that say which faults were withheld, and which failures excused.
    pub gaps: std::cell::RefCell<std::collections::BTreeSet<String>>,
    /// For a search, the first violation of each property that the plan leaves out.
    pub unreported: RefCell<Vec<Violation>>,
    /// Whether the run has come to its final checks.
    pub has_reached_end: bool,
    pub counts: Counts,
}

/// The parts of a [`System`] that need no instance.
pub(crate) struct SystemHooks {
    pub spec: Spec,
    pub machines: Machines,
    pub runbook: &'static [crate::Step],
    pub message_kind: fn(&[u8]) -> Option<usize>,
    pub describe_message: fn(&[u8]) -> String,
    pub describe_stream: fn(&[u8]) -> String,
    pub timer_name: fn(TimerId) -> &'static str,
}

impl SystemHooks {
    pub fn of<S: System>() -> SystemHooks {
        SystemHooks {
            spec: S::spec(),
            machines: S::machines(),
            runbook: S::runbook(),
            message_kind: S::message_kind,
            describe_message: S::describe_message,
            describe_stream: S::describe_stream,
            timer_name: S::timer_name,
        }
    }

    /// A message's kind, with a number past the last for one that the system does not know.
    #[inline]
    pub fn kind_of(&self, bytes: &[u8]) -> u16 {
        (self.message_kind)(bytes).map_or(u16::MAX, |kind| kind as u16)
    }

    #[inline]
    pub fn label(&self, kind: u16) -> &'static str {
        self.spec.message_kinds.get(usize::from(kind)).unwrap_or(&"message")
    }
}

/// The simulator's statistics.
#[derive(Default)]
pub(crate) struct Counts {
    pub arrivals: u64,
    pub boots: u64,
    pub crashes: u64,
    pub crashes_mid_task: u64,
    pub exits: u64,
    pub jobs: u64,
    pub messages: u64,
    pub syncs: u64,
    pub unsynced_changes_harmed: u64,
}

impl Counts {
    pub fn by_name(&self) -> [(&'static str, u64); 9] {
        [
            ("arrivals", self.arrivals),
            ("boots", self.boots),
            ("crashes", self.crashes),
            ("crashes_mid_task", self.crashes_mid_task),
            ("exits", self.exits),
            ("jobs", self.jobs),
            ("messages", self.messages),
            ("syncs", self.syncs),
            ("unsynced_changes_harmed", self.unsynced_changes_harmed),
        ]
    }
}

impl<'a> World<'a> {
    /// The world at its start, which awaits [`World::begin_plan`]. The plan must be valid.
    pub fn new(
        plan: &'a Plan,
        catalog: &Catalog,
        settings: &'a BTreeMap<String, u64>,
        hooks: SystemHooks,
        watcher: &'a mut dyn Watcher,
        foresight: Foresight,
    ) -> World<'a> {
        let machines = hooks.machines;
        let operator = NodeId(catalog.nodes + machines.client_machines);
        let first_replaced = operator.0 + u8::from(!hooks.runbook.is_empty());
        let has_spares =
            plan.faults.iter().any(|it| it.action.kind() == reprise_plan::FaultKind::Spare);
        let nodes = usize::from(if has_spares {
            first_replaced.next_multiple_of(16)
        } else {
            first_replaced
        });
        let probe_marks = watcher.probe_marks();
        let mut world = World {
            plan,
            settings,
            hooks,
            sim_settings: SimSettings::new(settings),
            calm_at: NEVER,
            quiet_until: 0,
            quiet: Default::default(),
            chooser: Default::default(),
            now: plan.starts_at.as_micros(),
            luck: 0,
            queue: queue::Queue::default(),
            next_sample: NEVER,
            recorder: recorder::Recorder::new(watcher, plan.starts_at.as_micros()),
            roles: roles::RoleWatch::new(plan),
            echoes: echoes::Echoes::new(plan),
            lulls: Vec::new(),
            unreported: RefCell::default(),
            margins: Default::default(),
            director: None,
            running: None,
            machines: (0..nodes).map(|_| machine::Machine::new()).collect(),
            node_count: catalog.nodes,
            operator: crate::run::Operator::new(operator),
            first_replaced,
            old_machine: NodeId(first_replaced).into(),
            replaced: Vec::new(),
            images: BTreeMap::new(),
            traffic: BTreeMap::new(),
            tcp: tcp::Tcp::default(),
            conversations: conversations::Conversations::default(),
            links: vec![network::Link::default(); nodes * nodes],
            connections: connections::Connections::new(),
            client_draws: vec![Draws::default(); clients::LUCK_SLOTS],
            faults: plan
                .faults
                .iter()
                .map(|fault| faults::FaultState::new(fault, catalog))
                .collect(),
            sites: sites::Sites::new(plan, catalog, machines.sites, probe_marks),
            foresight,
            damage: Vec::new(),
            survival: Survival::Everything,
            stopped: false,
            must_restart: false,
            violation: None,
            ignored: RefCell::default(),
            also_ignored: RefCell::default(),
            checks_made: checks_made::ChecksMade::new(),
            gaps: Default::default(),
            has_reached_end: false,
            counts: Counts::default(),
        };
        world.set_luck(plan.luck.0);
        world.schedule_foreseen_kills();
        for node in (0..operator.0).map(NodeId) {
            world.machine(node).mount.inspect().files = world.initial_disk(node);
            world.schedule(world.now, Due::Boot(node));
        }
        world
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.node_count).map(NodeId)
    }

    fn machine_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.machines.len() as u8).map(NodeId)
    }

    pub fn initial_disk(&self, node: NodeId) -> FileSystem {
        let entries = self.hooks.machines.initial_files.get(node.index());
        entries.map(|entries| FileSystem::with_tree(entries, self.settings)).unwrap_or_default()
    }

    #[inline]
    pub fn machine(&mut self, node: NodeId) -> &mut machine::Machine {
        &mut self.machines[node.index()]
    }

    /// Schedules something that the present event caused.
    #[inline]
    pub fn schedule(&mut self, at: u64, due: Due) {
        self.queue.push(at, due, self.recorder.current());
    }

    pub fn set_luck(&mut self, luck: u64) {
        self.luck = mix(reprise_plan::salted(luck), 0);
        let sync_keeps_name = self.sim_settings.sync_keeps_name;
        for node in self.machine_ids() {
            let luck = self.key(Purpose::Sync, node.0.into());
            let SimSettings {
                sync,
                read,
                page_cache_bytes,
                stalls_block_writes,
                disk_bytes,
                reports_free_space,
                ..
            } = self.sim_settings;
            let condition = &mut self.machine(node).mount.drive().device_faults;
            (condition.luck, condition.latency, condition.read_latency) = (luck, sync, read);
            condition.capacity = disk_bytes;
            condition.limits.reports_free_space = reports_free_space;
            condition.stalls_block_writes = stalls_block_writes;
            condition.sync_keeps_name = sync_keeps_name;
            condition.page_cache.resize(page_cache_bytes);
        }
    }

    /// The key of one party's draws, under the luck in force.
    #[inline]
    pub fn key(&self, purpose: Purpose, entity: u64) -> u64 {
        self.luck ^ purpose.of(entity)
    }

    /// Ends the run, unless an earlier violation already has.
    pub fn fail(&mut self, violation: Violation) {
        if !std::mem::replace(&mut self.stopped, true) {
            self.violation = self.filter(violation);
        }
    }

    /// Gives the violation back, with its time filled in, if the plan reports it.
    #[cold]
    fn filter(&self, mut violation: Violation) -> Option<Violation> {
        violation.at.get_or_insert(crate::Inspector::now(self));
        let (ignored, others) =
            (&mut self.ignored.borrow_mut(), &mut self.also_ignored.borrow_mut());
        let violation = sift(&self.plan.report, violation, ignored, others)?;
        if self.plan.report.selects(&violation) {
            return Some(violation);
        }
        let mut unreported = self.unreported.borrow_mut();
        if unreported.iter().all(|known| known.property != violation.property) {
            unreported.push(violation);
        }
        None
    }
}

/// Gives the violation back unless it is ignored, in which case it is noted.
pub(crate) fn sift(
    report: &Reporting,
    mut violation: Violation,
    ignored: &mut Option<Violation>,
    others: &mut Vec<IgnoredSymptom>,
) -> Option<Violation> {
    if report.ignores(&violation.property, &violation.symptom) {
        let (property, symptom) = (violation.property.clone(), violation.symptom.clone());
        let first = ignored.get_or_insert(violation);
        let is_first = first.property == property && first.symptom == symptom;
        let this = IgnoredSymptom { property, symptom };
        if !is_first && !others.contains(&this) {
            others.push(this);
        }
        return None;
    }
    if let Some(Violation { property, symptom, .. }) = ignored {
        let note = format!("this may follow from `{property}: {symptom}`, which was ignored");
        violation.evidence.push(note);
    }
    Some(violation)
}
