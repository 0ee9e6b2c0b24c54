//! What the simulator is told: how to boot a replica, who its clients are, and what to check.

use crate::node::{Applied, Decided, NODES, Replica};
use crate::session::{Envelope, KINDS};
use reprise::registers::{self, RegisterClients, Request};
use reprise::replicas::{DURABLE_WRITES, EQUAL_STATE};
use reprise::{
    Agreement, ClientEvent, Clients, Host, Inspector, Machines, NodeId, Observation, OsCalls,
    PlanError, Setting, Setup, Spec, System, TimerId, Violation, decode,
};
use std::collections::BTreeMap;

const AGREEMENT: (&str, &str) = ("agreement", "Every node applies the same entry at an index.");
const DURABILITY: (&str, &str) = ("durability", "A node's decided log never gets shorter.");

pub struct Store {
    clients: RegisterClients,
    applied: Agreement<usize, Request>,
    /// The longest decided log that each node has had, and the event in which it grew to that.
    decided: [(usize, u64); NODES as usize],
}

impl Store {
    fn check_decided(&mut self, node: NodeId, length: usize, event: u64) -> Result<(), Violation> {
        let (longest, since) = self.decided[node.index()];
        if length > longest {
            self.decided[node.index()] = (length, event);
        }
        if length >= longest {
            return Ok(());
        }
        let summary = format!("{node} had decided {longest} entries, and now has {length}.");
        let violation = Violation::new(DURABILITY.0, "the decided log shrank", summary);
        Err(Violation { nodes: vec![node], events: vec![since, event], ..violation })
    }
}

impl System for Store {
    type Node = Replica;

    /// OmniPaxos uses the standard library's randomly keyed maps.
    const OS_CALLS: OsCalls = OsCalls::Simulated;

    fn spec() -> Spec {
        Spec {
            name: "omnipaxos",
            nodes: NODES,
            roles: &["leader", "candidate", "follower"],
            message_kinds: KINDS,
            operations: registers::OPERATIONS,
            properties: &[
                registers::LINEARIZABILITY,
                registers::LIVENESS,
                AGREEMENT,
                DURABILITY,
                EQUAL_STATE,
                DURABLE_WRITES,
            ],
            settings: vec![Setting { name: "batch_size".into(), default: 1, min: 1, max: 16 }],
            reference_profile: include_str!("reference.toml"),
        }
    }

    fn machines() -> Machines {
        Machines { node_settings: &["batch_size"], ..Machines::default() }
    }

    fn new(setup: &Setup<'_>) -> Result<Store, PlanError> {
        Ok(Store {
            clients: RegisterClients::new(setup, NODES).expecting_copies(NODES / 2 + 1),
            applied: Agreement::new(AGREEMENT.0, |index| format!("the request at index {index}")),
            decided: Default::default(),
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Replica> + 'static {
        |id, host| {
            let machine = host.machine().expect("the simulator offers machines");
            let batch_size = machine.setting("batch_size") as usize;
            Replica::boot(id, host, batch_size)
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        self.clients.drive(clients, &event);
        Ok(())
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation) -> Result<(), Violation> {
        self.clients.observe(world, &seen);
        let Observation::Emitted { node, event } = seen else { return Ok(()) };
        if let Some(&Applied(index, request)) = event.downcast_ref() {
            self.applied.claim(world, node, index, request)?;
        } else if let Some(&Decided(length)) = event.downcast_ref() {
            self.check_decided(node, length, world.event_number())?;
        }
        Ok(())
    }

    fn last_progress(&self) -> Option<reprise::Span> {
        self.clients.last_progress()
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.clients.check(world)
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        self.clients.stats(stats);
    }

    fn has_role(node: &Replica, role: &str) -> bool {
        let state = node.journal.memory.state();
        role == match node.leader() == Some(node.id) {
            true if state.accepted == state.promised => "leader",
            true => "candidate",
            false => "follower",
        }
    }

    fn log_position(node: &Replica) -> Option<u64> {
        Some(node.log_position())
    }

    fn state_hash(node: &Replica) -> u64 {
        node.state_hash()
    }

    fn message_kind(bytes: &[u8]) -> Option<usize> {
        let kind = decode::<Envelope>(bytes)?.kind()?;
        KINDS.iter().position(|&known| known == kind)
    }

    fn describe_message(bytes: &[u8]) -> String {
        decode::<Envelope>(bytes).map_or("a corrupt message".into(), |it| it.describe())
    }

    fn describe_stream(bytes: &[u8]) -> String {
        RegisterClients::describe_stream(bytes)
    }

    fn timer_name(_: TimerId) -> &'static str {
        "tick"
    }

    fn describe_node(node: &Replica) -> String {
        let state = node.journal.memory.state();
        let [promised, accepted] = [state.promised, state.accepted].map(Option::unwrap_or_default);
        format!(
            "promised: round {} of server {}\naccepted: round {} of server {}\nlog: {}, decided {}",
            promised.n,
            promised.pid,
            accepted.n,
            accepted.pid,
            state.log.len(),
            state.decided
        )
    }
}
