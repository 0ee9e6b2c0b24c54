//! Ties the store, its clients and its checks to the simulator.

use crate::checks::{self, Checks};
use crate::model::KeyValue;
use crate::record::Record;
use crate::runbook::{self, Runbook, tools};
use crate::stats::Stats;
use crate::workload::{ClientOptions, OPERATIONS, OPERATOR_PASSWORD, SWEEP, Workload};
use crate::{describe, fault_budget, known_bugs};
use chainkv_core::{CheckEvent, Config, Message, NODES, Replica, Role, Secrets, Settings, Timer};
use reprise::linearizability::History;
use reprise::plan::{DeclaredBug, PlanError, Setting, Violation};
use reprise::{
    ClientEvent, Clients, Damage, DamageKind, Errand, Host, Inspector, Machines, NodeId,
    Observation, Rng, Setup, Span, Spec, Step, Survival, System, TimerId, Tool,
};
use std::collections::BTreeMap;

const CLUSTER: u64 = 1;

const ROLES: [&str; Role::ALL.len()] = {
    let (mut names, mut at) = ([""; Role::ALL.len()], 0);
    while at < names.len() {
        names[at] = Role::ALL[at].1;
        at += 1;
    }
    names
};

/// A run writes about a megabyte. With production's sizes, a plan that mentions no settings would
/// never checkpoint, trim or send a snapshot in more than one piece.
const SMALL_DEFAULTS: [(&str, u64); 7] = [
    ("checkpoint_bytes", 64 << 10),
    ("segment_bytes", 32 << 10),
    ("log_retain_bytes", 64 << 10),
    ("cache_bytes", 256 << 10),
    ("table_bytes", 16 << 10),
    ("chunk_bytes", 4 << 10),
    // Plans that were saved without this setting did not scrub. Seeds do.
    ("scrub_ms", 0),
];

/// Nodes may differ in others too, but the checks take those from the plan.
const NODE_SETTINGS: &[&str] =
    &["cache_bytes", "join_lag_entries", "lanes", "request_keys", "unread_own_bytes"];

/// With fewer, the workload's idle connections could lock out the liveness check's own.
const CONNECTIONS_MIN: u64 = 1_024;

/// Nodes ask for this if the setting `password` is 1.
const PASSWORD: &str = "sesame";

/// One run of five replicas under load.
pub struct ChainKv {
    config: Config,
    /// Settings that nodes go by in place of the plan's, unknown to the checks. Tests of those set it.
    pub wrong_settings: &'static [(&'static str, u64)],
    workload: Workload,
    runbook: Runbook,
    record: Record,
    checks: Checks,
    stats: Stats,
}

impl ChainKv {
    /// What the clients have asked and been told so far.
    pub fn history(&self) -> &History<KeyValue> {
        &self.record.history
    }
}

impl System for ChainKv {
    type Node = Replica;

    const RENAMED: &'static [(&'static str, &'static str)] = &[
        ("outsider", "non_member"),
        ("probe", "renew"),
        ("probed", "renewed"),
        ("confirm.log_outranks", "confirm.log_is_ahead"),
        ("copy.level", "copy.finished"),
        ("probe.from_another_epoch", "member.renewal_from_another_epoch"),
        ("probe.repeated", "member.renewal_repeated"),
        ("snapshot.log_too_short", "snapshot.loan_ended"),
        ("snapshot.stays", "snapshot.end_loan"),
    ];

    const VARIANTS: &'static [(&'static str, &'static str)] = &[
        ("bad-clocks", include_str!("../profiles/bad-clocks.toml")),
        ("bad-disks", include_str!("../profiles/bad-disks.toml")),
        ("crowds", include_str!("../profiles/crowds.toml")),
        ("forced-recovery", include_str!("../profiles/forced-recovery.toml")),
        ("hot-keys", include_str!("../profiles/hot-keys.toml")),
        ("jitter", include_str!("../profiles/jitter.toml")),
        ("large-data", include_str!("../profiles/large-data.toml")),
        ("long-rebuilds", include_str!("../profiles/long-rebuilds.toml")),
        ("long-timeouts", include_str!("../profiles/long-timeouts.toml")),
        ("overloaded-disks", include_str!("../profiles/overloaded-disks.toml")),
        ("overloaded-links", include_str!("../profiles/overloaded-links.toml")),
        ("routine", include_str!("../profiles/routine.toml")),
        ("slow-links", include_str!("../profiles/slow-links.toml")),
        ("small-disks", include_str!("../profiles/small-disks.toml")),
        ("steady-load", include_str!("../profiles/steady-load.toml")),
    ];

    fn spec() -> Spec {
        let small = |name| SMALL_DEFAULTS.into_iter().find(|&(known, _)| known == name);
        let settings = Settings::ALL.iter().map(|info| Setting {
            name: info.name.into(),
            default: small(info.name).map_or(info.default, |(_, default)| default),
            min: if info.name == "connections_max" { CONNECTIONS_MIN } else { info.min },
            max: info.max,
        });
        let switch = |name: &str| Setting { name: name.into(), default: 0, min: 0, max: 1 };
        let long_values = Setting { max: 1 << 20, ..switch("long_values") };
        Spec {
            name: "chainkv",
            nodes: NODES as u8,
            roles: &ROLES,
            message_kinds: &Message::KINDS,
            operations: OPERATIONS,
            properties: checks::PROPERTIES,
            settings: settings
                // `patrol` does nothing, but old plans name it.
                .chain(["password", "transactions", "backup", "patrol"].map(switch))
                .chain([long_values])
                .chain(
                    ["transfer_ids", "transaction_ids", "never_frozen_percent", "leaving_percent"]
                        .map(|name| Setting { max: 100, ..switch(name) }),
                )
                .chain(
                    ["scan_every_ms", "restart_every_ms", "force_every_ms", "recover_every_ms"]
                        .map(|name| Setting { max: 600_000, ..switch(name) }),
                )
                .collect(),
            reference_profile: include_str!("../reference.toml"),
        }
    }

    fn known_bugs() -> Vec<DeclaredBug> {
        known_bugs::all()
    }

    fn machines() -> Machines {
        Machines { node_settings: NODE_SETTINGS, ..Machines::default() }
    }

    fn new(setup: &Setup<'_>) -> Result<ChainKv, PlanError> {
        let mut settings = Settings::default();
        for name in Settings::ALL.iter().map(|info| info.name) {
            let bad = |error| PlanError::new(format!("settings.{name}"), error);
            settings.set(name, setup.settings[name]).map_err(bad)?;
        }
        let open_engine = chainkv_engine::open;
        let is_on = |switch: &str| setup.settings[switch] == 1;
        let password = is_on("password").then_some(PASSWORD);
        let leaving_percent = setup.settings["leaving_percent"];
        let options =
            ClientOptions { password, transactions: is_on("transactions"), leaving_percent };
        let secrets = Secrets {
            password: password.iter().map(|it| it.as_bytes().into()).collect(),
            operator_password: password
                .iter()
                .map(|_| OPERATOR_PASSWORD.as_bytes().into())
                .collect(),
            metrics_token: Vec::new(),
        };
        let config = Config {
            node: NodeId(0),
            cluster: CLUSTER,
            settings,
            never_frozen: false,
            secrets,
            open_engine,
        };
        Ok(ChainKv {
            wrong_settings: &[],
            workload: Workload::new(setup, &settings, options)?,
            runbook: Runbook::new(password),
            record: Record::new(),
            checks: Checks::new(setup, &config),
            stats: Stats::default(),
            config,
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Replica> + 'static {
        let (config, wrong_settings) = (self.config.clone(), self.wrong_settings);
        move |node, host| {
            // A machine's clock starts at random. Asking the host for a number would alter boot IDs.
            let draw = Rng::new(host.now().0.as_micros()).below(100);
            let machine = host.machine().expect("the simulator offers machines");
            let never_frozen = draw < machine.setting("never_frozen_percent");
            let mut config = Config { node, never_frozen, ..config.clone() };
            let planned = Settings::ALL.iter().map(|info| (info.name, machine.setting(info.name)));
            for (name, value) in planned.chain(wrong_settings.iter().copied()) {
                config.settings.set(name, value).expect("the plan is valid");
            }
            Replica::boot(host, config)
        }
    }

    fn runbook() -> &'static [Step] {
        runbook::STEPS
    }

    fn tools(&self) -> impl Fn(&Errand<'_>, &mut dyn Host) -> Box<dyn Tool> + 'static {
        let config = self.config.clone();
        move |errand, host| tools::start(errand, host, &config)
    }

    fn operate(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>) {
        self.runbook.begin(clients, errand);
    }

    fn is_never_frozen(node: &Replica) -> bool {
        node.is_never_frozen()
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        let event = self.runbook.drive(clients, &mut self.checks, event);
        if self.checks.chains.losses.any_accepted() {
            self.record.allow_branches();
        }
        let Some(event) = event else { return Ok(()) };
        match event {
            ClientEvent::Calm => self.workload.operator.arrive(clients.now()),
            ClientEvent::Start => self.checks.begin(clients),
            ClientEvent::Timer(SWEEP) => self.checks.every_second(clients, &self.record),
            _ => {}
        }
        let source = match event {
            ClientEvent::Received { conn, .. } => Some(conn),
            _ => None,
        };
        let driven = self.workload.drive(clients, &mut self.record, &self.checks.chains, event);
        if let Some(remedy) = self.workload.operator.remedy.take() {
            self.runbook.apply(clients, remedy);
        }
        self.workload.answered.iter().for_each(|&op| self.stats.answered(&self.record, op));
        for grievance in self.workload.connections.grievances.drain(..) {
            self.checks.defer(clients, Err(grievance));
        }
        let out_of_step = source.filter(|_| driven.is_err());
        clients
            .reported(driven.map_err(|violation| checks::replies::refile(clients, violation)))?;
        for &op in &self.workload.answered {
            clients.reported(self.checks.answered(clients, &self.record, op))?;
        }
        // After a bad reply, later replies could be matched with the wrong commands.
        let Some(conn) = out_of_step else { return Ok(()) };
        clients.close(conn);
        self.workload.connections.lost(clients, &mut self.record, conn);
        let closed = ClientEvent::Closed(conn);
        self.workload.drive(clients, &mut self.record, &self.checks.chains, closed)
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        match seen {
            Observation::Emitted { node, event } => {
                let Some(event) = event.downcast_ref::<CheckEvent>() else { return Ok(()) };
                let (backlog, now) = (&mut self.workload.backlog, world.now());
                match (event, self.record.learn(event, now)) {
                    (&CheckEvent::Applied { index, .. }, Some(sent_at)) => {
                        backlog.applied(&self.record, index, sent_at, now)
                    }
                    (&CheckEvent::Checkpointed { index }, _) => backlog.checkpointed(index, now),
                    _ => {}
                }
                self.stats.emitted(event, &self.record, self.workload.has_begun());
                if self.workload.has_begun() {
                    self.checks.chains.end_first_boot();
                }
                if let CheckEvent::Ordered(order) = event {
                    self.runbook.obeyed_orders += u32::from(!self.workload.is_order_at_rest(order));
                    if self.workload.has_forced() || self.runbook.has_ordered {
                        self.checks.excuse_delays(now);
                    }
                }
                if matches!(event, CheckEvent::Superseded)
                    && self.workload.operator.superseded(node, now)
                {
                    self.checks.damaged(Damage { node, kind: DamageKind::Wipe, at: now });
                }
                self.checks.emitted(world, &self.record, node, event)
            }
            Observation::Sent { from, to, bytes } => {
                let operator = &mut self.workload.operator;
                if operator.reads_heartbeats(&self.checks.chains, world.now())
                    && let Some(Message::Heartbeat { status, seat, .. }) = Message::decode(bytes)
                {
                    operator.waits.heard(from, Some((status, seat)));
                }
                self.checks.sent(world, (from, to), bytes)
            }
            Observation::Delivered { from, to, bytes } => {
                self.checks.delivered(world, from, to, bytes);
                Ok(())
            }
            Observation::Down { node, crashed } => {
                if crashed {
                    self.stats.crashed(&self.record);
                } else {
                    self.checks.exited(world, &self.record, node);
                }
                self.workload.operator.waits.heard(node, None);
                self.checks.down(world, &self.record, node)
            }
            Observation::Damaged(damage) => {
                self.checks.injected(world, damage);
                Ok(())
            }
            Observation::Booting(_) => Ok(()),
        }
    }

    /// The clients' history is checked with hints of where each command was applied, by whomever.
    fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        if let Observation::Emitted { event, .. } = seen
            && let Some(event) = event.downcast_ref()
        {
            self.record.learn(event, world.now());
        }
        self.checks.observe_replaced(world, &self.record, seen)
    }

    fn observe_tool(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        let Observation::Emitted { node, event } = seen else { return Ok(()) };
        event.downcast_ref().map_or(Ok(()), |it| self.checks.tool_emitted(world, node, it))
    }

    fn last_progress(&self) -> Option<Span> {
        self.workload.last_progress()
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        if self.checks.chains.losses.any_accepted() {
            world.note_excuse("any lost writes, since an operator accepted a loss");
        }
        world.reported(self.runbook.check_reports(self.workload.orders()))?;
        self.checks.finish(world, &self.record, &self.workload)
    }

    fn service(&self) -> Option<reprise::Service> {
        self.checks.service(&self.record, &self.workload)
    }

    fn survives(damage: &[Damage]) -> Survival {
        fault_budget::survives(damage)
    }

    fn survives_now(&self, world: &dyn Inspector, damage: &[Damage]) -> Survival {
        fault_budget::survives_now(world, &self.checks.chains, &self.config, damage)
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        self.stats.report(&self.record, stats);
        self.checks.report(stats);
    }

    fn has_role(node: &Replica, role: &str) -> bool {
        Role::ALL.into_iter().any(|(own, name)| name == role && node.has_role(own))
    }

    fn message_kind(bytes: &[u8]) -> Option<usize> {
        Message::kind(bytes)
    }

    fn describe_message(bytes: &[u8]) -> String {
        describe::message(bytes)
    }

    fn describe_stream(bytes: &[u8]) -> String {
        describe::stream(bytes)
    }

    fn timer_name(timer: TimerId) -> &'static str {
        match Timer::ALL[usize::from(timer.0)] {
            Timer::Tick => "tick",
            Timer::Proposer => "proposer",
            Timer::Resume => "resume",
            Timer::Accept => "accept",
        }
    }

    fn describe_node(node: &Replica) -> String {
        describe::node(node)
    }

    fn status(node: &Replica) -> String {
        format!("proposing:{}\n{}", u8::from(node.has_role(Role::Proposer)), node.status())
    }
}
