//! What the simulator is told: how to boot a replica, who its clients are, and what to check.

use crate::invariants::Invariants;
use crate::message;
use crate::node::{NODES, Replica};
use raft::{Config, StateRole};
use reprise::registers::{self, RegisterClients};
use reprise::replicas::{DURABLE_WRITES, EQUAL_STATE};
use reprise::{
    ClientEvent, Clients, Host, Inspector, Machines, NodeId, Observation, OsCalls, PlanError,
    Setting, Setup, Spec, System, TimerId, Violation,
};
use std::collections::BTreeMap;

const PROPERTIES: &[(&str, &str)] = {
    let [a, b, c, d, e] = Invariants::PROPERTIES;
    &[registers::LINEARIZABILITY, registers::LIVENESS, EQUAL_STATE, DURABLE_WRITES, a, b, c, d, e]
};

/// The settings in which nodes may differ.
const NODE_SETTINGS: [&str; 2] = ["message_bytes_max", "snapshot_every"];

pub struct Store {
    config: Config,
    clients: RegisterClients,
    invariants: Invariants,
}

impl System for Store {
    type Node = Replica;

    /// Raft takes its election timeouts from `rand::thread_rng`.
    const OS_CALLS: OsCalls = OsCalls::Simulated;

    fn spec() -> Spec {
        let setting =
            |name: &str, default, min, max| Setting { name: name.into(), default, min, max };
        Spec {
            name: "raft",
            nodes: NODES,
            roles: &["leader", "candidate", "follower"],
            message_kinds: message::KINDS,
            operations: registers::OPERATIONS,
            properties: PROPERTIES,
            settings: vec![
                setting("pre_vote", 1, 0, 1),
                setting("check_quorum", 1, 0, 1),
                setting("message_bytes_max", 4096, 0, 1 << 20),
                setting("snapshot_every", 200, 1, 1 << 20),
            ],
            reference_profile: include_str!("reference.toml"),
        }
    }

    fn machines() -> Machines {
        Machines { node_settings: &NODE_SETTINGS, ..Machines::default() }
    }

    fn new(setup: &Setup<'_>) -> Result<Store, PlanError> {
        let config = Config {
            heartbeat_tick: 2,
            election_tick: 10,
            pre_vote: setup.settings["pre_vote"] == 1,
            check_quorum: setup.settings["check_quorum"] == 1,
            ..Config::default()
        };
        Ok(Store {
            config,
            clients: RegisterClients::new(setup, NODES).expecting_copies(NODES / 2 + 1),
            invariants: Invariants::new(),
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Replica> + 'static {
        let config = self.config.clone();
        move |id, host| {
            let machine = host.machine().expect("the simulator offers machines");
            let [max_size_per_msg, snapshot_every] =
                NODE_SETTINGS.map(|name| machine.setting(name));
            Replica::boot(id, host, &Config { max_size_per_msg, ..config.clone() }, snapshot_every)
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        if let ClientEvent::Calm = event {
            self.invariants.calm();
        }
        self.clients.drive(clients, &event);
        Ok(())
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation) -> Result<(), Violation> {
        self.clients.observe(world, &seen);
        self.invariants.observe(world, &seen)
    }

    fn last_progress(&self) -> Option<reprise::Span> {
        self.clients.last_progress()
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.clients.check(world).and_then(|()| self.invariants.finish())
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        self.clients.stats(stats);
        stats.insert("leaders".into(), self.invariants.leaders());
    }

    fn has_role(node: &Replica, role: &str) -> bool {
        role == match node.raft.raft.state {
            StateRole::Leader => "leader",
            StateRole::Candidate | StateRole::PreCandidate => "candidate",
            StateRole::Follower => "follower",
        }
    }

    fn log_position(node: &Replica) -> Option<u64> {
        Some(node.log_position())
    }

    fn state_hash(node: &Replica) -> u64 {
        node.state_hash()
    }

    fn message_kind(bytes: &[u8]) -> Option<usize> {
        message::kind(bytes)
    }

    fn describe_message(bytes: &[u8]) -> String {
        message::describe(bytes)
    }

    fn describe_stream(bytes: &[u8]) -> String {
        RegisterClients::describe_stream(bytes)
    }

    fn timer_name(_: TimerId) -> &'static str {
        "tick"
    }

    fn describe_node(node: &Replica) -> String {
        let (raft, log) = (&node.raft.raft, &node.raft.raft.raft_log);
        let (role, term, last) = (raft.state, raft.term, log.last_index());
        let (synced, committed) = (log.persisted, log.committed);
        format!(
            "role: {role:?} in term {term}\nlog: {last}, synced {synced}, committed {committed}"
        )
    }
}
