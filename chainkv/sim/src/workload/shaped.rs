//! Clients with a [`Shape`] of their own, which send a whole pipeline at a time.

use super::ClientOptions;
use super::connections::{Connections, Lane};
use super::generator::Generator;
use crate::model::{Command, Condition, GROUP, Key, Space, Value};
use crate::record::Record;
use chainkv_core::{NODES, ReadMode, Settings};
use reprise::plan::{Shape, Workload};
use reprise::{Arrival, Clients, NodeId};

/// The commands that are neither reads nor writes of a key. A pipeline has one kind.
const OTHERS: [&str; 4] = ["PING", "INFO", "DBSIZE", "SCAN 0 COUNT 1"];

/// What a stranger repeats: keep-alives, a health probe, another protocol, or a line with no end.
const NOISES: [&[u8]; 4] = [b"\r\n", b"PING\r\n", b"\x16\x03\x01\x00\n", b"?"];

pub struct ShapedClients {
    /// The index of the first register that other clients leave alone.
    first_key: u32,
    /// Without one, a node cannot tell a stranger from a client, so strangers stay silent.
    has_password: bool,
    /// What all strangers of a run send, as the machines of one fleet would.
    noise: Option<&'static [u8]>,
    /// How many more clients may sit idle. A node rightly turns newcomers away once such clients fill it.
    idle_room: u64,
}

impl ShapedClients {
    pub fn new(workload: &Workload, settings: &Settings, options: ClientOptions) -> ShapedClients {
        let others = [workload.keys, workload.read_after_write.map_or(0, |it| it.keys)];
        let first_key = others.iter().map(|keys| keys.next_multiple_of(GROUP)).sum();
        let (has_password, idle_room) = (options.password.is_some(), settings.connections_max / 2);
        ShapedClients { first_key, has_password, noise: None, idle_room }
    }

    pub fn issue(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        (connections, generator): (&mut Connections, &mut Generator),
        Arrival { client, mut rng, .. }: Arrival,
        shape: Shape,
    ) {
        if shape.are_strangers && self.has_password {
            let noise = self.noise.get_or_insert(NOISES[rng.below(NOISES.len() as u64) as usize]);
            let conn = clients
                .connect(client, shape.node.unwrap_or(NodeId((client % NODES as u32) as u8)));
            // What it has sent so far may end anywhere in a line.
            let length = (shape.value_bytes as usize).saturating_sub(rng.below(8) as usize);
            return clients.write(conn, &noise.repeat(length / noise.len() + 1)[..length]);
        } else if shape.depth == 0 {
            let Some(left) = self.idle_room.checked_sub(1) else { return };
            self.idle_room = left;
        }
        let lane = Lane { client, second: false, mode: ReadMode::Auto, only: shape.node };
        if connections.busy(record, lane).is_some() {
            return;
        }
        let first = rng.below(shape.keys.into()) as u32;
        let other = OTHERS[rng.below(OTHERS.len() as u64) as usize];
        let conn = connections.connect(clients, record, lane);
        for nth in first..first + shape.depth {
            let key = Key::new(Space::Register, self.first_key + nth % shape.keys);
            let command = if rng.below(100) < shape.others_percent.into() {
                connections.add_other(record, conn, other);
                continue;
            } else if rng.below(100) < shape.writes_percent.into() {
                let value = Value::text(rng.next_u64() as u32, shape.value_bytes);
                Command::Set(key, value, Condition::Always)
            } else {
                Command::Get(key)
            };
            generator.sent(&command);
            connections.add(clients, record, conn, command);
        }
        connections.send_pipeline(clients, conn, shape);
    }
}
