//! The workload of `examples/toy-chain`, with no simulator in it.
//!
//! Each node and client is a [`Party`]: a state machine that takes messages and timers, and asks
//! for more of them through [`Actions`]. The floor calls it from a plain loop, and [`tasks`] runs
//! it under an async simulator. Times are simulated microseconds.

pub mod tasks;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Parties are numbered from zero: first the chain from head to tail, and then the clients.
pub const NODES: usize = 5;
pub const PARTIES: usize = NODES + 10;
pub const LATENCY: Range<u64> = 100..5_000;
/// By then the last request has been answered.
pub const END: u64 = LOAD_ENDS + 1_000_000;

const TAIL: usize = NODES - 1;
const LOAD_ENDS: u64 = 600_000_000;
const SYNC: Range<u64> = 200..2_000;
const REQUEST_PERIOD: u64 = 100_000;
const PING_PERIOD: u64 = 250_000;
const KEYS: u64 = 1_000;
const MESSAGES: u64 = 455_496;

static DELIVERED: AtomicU64 = AtomicU64::new(0);

/// Checks that the run did all the work that toy-chain does.
pub fn assert_complete() {
    assert_eq!(DELIVERED.load(Relaxed), MESSAGES, "messages delivered");
}

/// SplitMix64, as in reprise, so that the clients make the same requests as toy-chain's.
pub struct Rng(pub u64);

impl Rng {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let rounds = [(30, 0xbf58_476d_1ce4_e5b9), (27, 0x94d0_49bb_1331_11eb), (31, 1)];
        rounds.iter().fold(self.0, |bits, &(shift, by)| (bits ^ bits >> shift).wrapping_mul(by))
    }

    pub fn within(&mut self, Range { start, end }: Range<u64>) -> u64 {
        start + ((u128::from(self.next()) * u128::from(end - start)) >> 64) as u64
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Write,
    Read,
    Reply,
    Ack,
    Ping,
    Pong,
}

#[derive(Clone, Copy)]
pub struct Message {
    kind: Kind,
    reply_to: usize,
    request: u64,
    key: u64,
    value: u64,
}

/// A message on the network, as five little-endian words.
pub type Packet = [[u8; 8]; 5];

impl Message {
    fn encode(self, kind: Kind) -> Packet {
        [kind as u64, self.reply_to as u64, self.request, self.key, self.value]
            .map(u64::to_le_bytes)
    }

    fn decode(packet: &Packet) -> Message {
        use Kind::*;
        let [kind, reply_to, request, key, value] = packet.map(u64::from_le_bytes);
        let kind = [Write, Read, Reply, Ack, Ping, Pong][kind as usize];
        Message { kind, reply_to: reply_to as usize, request, key, value }
    }
}

/// What a party can ask of its simulator.
pub trait Actions {
    fn send(&mut self, to: usize, packet: Packet);
    /// Calls [`Party::synced`] with `write` after `delay`.
    fn sync(&mut self, delay: u64, write: Message);
}

/// A node or a client.
pub struct Party {
    id: usize,
    rng: Rng,
    ticks: u64,
    values: BTreeMap<u64, u64>,
}

impl Party {
    pub fn new(id: usize) -> Party {
        Party { id, rng: Rng(id as u64), ticks: 0, values: BTreeMap::new() }
    }

    /// When to call [`Party::tick`] next, unless the load is over.
    pub fn next_tick(&mut self) -> Option<u64> {
        let is_node = self.id < NODES;
        let begins = self.ticks * if is_node { PING_PERIOD } else { REQUEST_PERIOD };
        let offset = match is_node {
            true => PING_PERIOD * (self.id as u64 + 1) / NODES as u64,
            false => self.rng.within(1..REQUEST_PERIOD),
        };
        (begins < LOAD_ENDS).then_some(begins + offset)
    }

    /// A node pings the others, and a client makes a request.
    pub fn tick(&mut self, actions: &mut impl Actions) {
        let mut message =
            Message { kind: Kind::Ping, reply_to: self.id, request: self.ticks, key: 0, value: 0 };
        self.ticks += 1;
        if self.id < NODES {
            let others = (0..NODES).filter(|&node| node != self.id);
            return others.for_each(|node| actions.send(node, message.encode(Kind::Ping)));
        }
        message.key = self.rng.within(0..KEYS << 8).pow(3) / (KEYS.pow(2) << 24);
        if self.rng.within(0..2) == 0 {
            message.value = self.rng.next();
            actions.send(0, message.encode(Kind::Write));
        } else {
            actions.send(TAIL, message.encode(Kind::Read));
        }
    }

    pub fn receive(&mut self, packet: &Packet, actions: &mut impl Actions) {
        // A run has one thread, so the floor need not pay for a locked addition.
        DELIVERED.store(DELIVERED.load(Relaxed) + 1, Relaxed);
        let message = Message::decode(packet);
        match message.kind {
            Kind::Write => actions.sync(self.rng.within(SYNC), message),
            Kind::Read => {
                let value = self.values.get(&message.key).copied().unwrap_or(0);
                actions.send(message.reply_to, Message { value, ..message }.encode(Kind::Reply));
            }
            Kind::Ack if self.id > 0 => actions.send(self.id - 1, *packet),
            Kind::Ping => actions.send(message.reply_to, message.encode(Kind::Pong)),
            Kind::Ack | Kind::Reply | Kind::Pong => {}
        }
    }

    pub fn synced(&mut self, write: Message, actions: &mut impl Actions) {
        self.values.insert(write.key, write.value);
        if self.id == TAIL {
            actions.send(write.reply_to, write.encode(Kind::Reply));
            actions.send(TAIL - 1, write.encode(Kind::Ack));
        } else {
            actions.send(self.id + 1, write.encode(Kind::Write));
        }
    }
}
