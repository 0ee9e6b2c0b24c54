//! Carries out the operations that the simulator directs at particular nodes.

use super::connections::{Connections, Lane};
use super::generator::Generator;
use crate::model::{Command, Condition, GROUP, Key, Space};
use crate::record::{FIRST_OWN_CLIENT, Record};
use chainkv_core::ReadMode;
use reprise::linearizability::OpId;
use reprise::{Answer, Clients, Directed, Rng};
use std::collections::BTreeMap;

/// Each node has this many clients for these operations. They come after the recovery clients.
const CLIENTS_PER_NODE: u32 = 16;
const FIRST_CLIENT: u32 = FIRST_OWN_CLIENT + 20;

pub struct DirectedClients {
    /// The index of the first register that the workload leaves alone.
    first_key: u32,
    /// The writes that have not succeeded.
    writes: BTreeMap<u32, Directed>,
}

impl DirectedClients {
    pub fn new(workload_keys: u32) -> DirectedClients {
        let first_key = workload_keys.next_multiple_of(GROUP);
        DirectedClients { first_key, writes: BTreeMap::new() }
    }

    pub fn issue(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        (connections, generator): (&mut Connections, &mut Generator),
        directed: Directed,
        rng: &mut Rng,
    ) {
        let register = |key| Key::new(Space::Register, self.first_key + key);
        // Most reads ask for a lease, since those are refused at once and leave the connection
        // free.
        let (mode, offsets) = match (directed, rng.below(8)) {
            (Directed::Write { .. }, _) => (ReadMode::Auto, 0..4),
            (Directed::ReadAll { .. }, _) => (ReadMode::Auto, 4..5),
            (Directed::Read { .. }, 0) => (ReadMode::Auto, 5..8),
            (Directed::Read { .. }, 1 | 2) => (ReadMode::ClockFree, 8..12),
            (Directed::Read { .. }, _) => (ReadMode::Lease, 12..CLIENTS_PER_NODE),
        };
        let (node, second) = (directed.node(), false);
        let first = FIRST_CLIENT + u32::from(node.0) * CLIENTS_PER_NODE;
        let lane = |nth| Lane { client: first + nth, second, mode, only: Some(node) };
        let any = lane(offsets.start + rng.below(offsets.len() as u64) as u32);
        let idle = offsets.map(lane).find(|&lane| connections.busy(record, lane).is_none());
        let lane = idle.unwrap_or(any);
        if let Some(conn) = connections.busy(record, lane) {
            clients.close(conn);
            connections.lost(clients, record, conn);
        }

        let commands = match directed {
            Directed::Write { key, .. } => {
                vec![Command::Set(register(key), generator.value(rng), Condition::Always)]
            }
            Directed::Read { key, .. } => vec![Command::Get(register(key))],
            Directed::ReadAll { .. } => {
                generator.touched_groups().into_iter().map(Command::GetMany).collect()
            }
        };
        for command in commands {
            generator.sent(&command);
            let op = connections.send(clients, record, lane, command);
            if !command.is_read() {
                self.writes.insert(op.0, directed);
            }
        }
    }

    /// Tells the simulator of an operation that has succeeded, whether it was directed or not.
    pub fn answered(&mut self, clients: &mut dyn Clients, record: &Record, op: OpId) {
        let (details, is_write) = (record.details(op), !record.history.input(op).is_read());
        let directed = self.writes.remove(&op.0);
        let (node, sent_at) = (details.node, details.called.at);
        clients.answered(Answer { node, sent_at, is_write, directed });
    }
}
