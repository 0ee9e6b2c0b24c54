//! Verifies that a store which has recovered, and is then left alone, keeps its chain, and that a
//! write costs it about one pass down the chain and back, and a read no more. Retries, resends and chain changes can
//! make up for a broken ordinary path, so well that no other check notices.
//!
//! Any one write may be unlucky, so only the best of many is judged. It leaves alone the store
//! under load, and networks and disks so slow that the store's timeouts are bound to go off.

use super::Chains;
use crate::record::Record;
use chainkv_core::{Message, NODES};
use reprise_host::{NodeId, Span};
use reprise_linearizability::OpId;
use reprise_plan::Violation;
use reprise_sim::{Inspector, Setup};

pub const PROPERTY: (&str, &str) = (
    "economy",
    "No work is done without need, and none is left to a timeout that could be done at once.",
);

/// A very late heartbeat or sync may cost a chain now and then.
const CHAIN_CHANGES_MAX: usize = 10;
/// With fewer writes, even the best might have been unlucky.
const WRITES_MIN: u32 = 16;
/// A pass is two messages for each node. Through the head or the tail, it is one fewer.
const MESSAGES_MAX: u64 = 2 * NODES as u64;
/// Beyond this time for a typical pass, nothing is judged.
const PASS_MAX: Span = Span::millis(100);

/// Heartbeats, the lease and the reads take about a hundred messages between two writes.
const BACKGROUND_MAX: u64 = 300;

/// What is sent whether or not anyone writes.
const BACKGROUND: [&str; 5] = ["heartbeat", "probe", "probed", "read", "read_done"];

pub struct Economy {
    /// The typical time for a write to go from a client, through every disk, and back.
    pass: Span,
    is_background: [bool; Message::KINDS.len()],
    /// Other messages and those, since the last write at rest was answered.
    messages: [u64; 2],
    /// The writes at rest that met no other operation, and the best that they did.
    writes: u32,
    fastest: Option<(Span, OpId)>,
    cheapest: Option<(u64, OpId)>,
    quietest: Option<(u64, OpId)>,
    thriftiest: Option<(u64, OpId)>,
    /// The syncs and errands of all nodes, when the last write at rest was answered.
    disk_work: u64,
    /// The reads at rest, and those that were slow.
    reads: usize,
    slow_reads: Vec<OpId>,
}

impl Economy {
    pub fn new(setup: &Setup<'_>) -> Economy {
        let [hop, sync] = ["network_latency_us", "sync_latency_us"].map(|it| setup.settings[it]);
        Economy {
            pass: Span::micros((NODES as u64 + 3) * hop + NODES as u64 * sync),
            is_background: Message::KINDS.map(|kind| BACKGROUND.contains(&kind)),
            messages: [0; 2],
            writes: 0,
            fastest: None,
            cheapest: None,
            quietest: None,
            thriftiest: None,
            disk_work: 0,
            reads: 0,
            slow_reads: Vec::new(),
        }
    }

    pub fn sent(&mut self, kind: usize) {
        self.messages[usize::from(self.is_background[kind])] += 1;
    }

    fn time_max(&self) -> Span {
        self.pass * 3 + Span::millis(10)
    }

    /// One of the reads that are sent to a store at rest has succeeded.
    pub fn read(&mut self, record: &Record, op: OpId, now: Span) {
        self.reads += 1;
        if now > record.details(op).called.at + self.time_max() {
            self.slow_reads.push(op);
        }
    }

    /// One of the writes that are sent to a store at rest has succeeded.
    pub fn answered(&mut self, world: &dyn Inspector, record: &Record, op: OpId) {
        let works = (0..NODES as u8).map(|node| world.disk_work(NodeId(node)));
        let so_far = works.map(|work| u64::from(work.syncs + work.errands)).sum();
        let disk =
            (u64::saturating_sub(so_far, std::mem::replace(&mut self.disk_work, so_far)), op);
        let [messages, background] = std::mem::take(&mut self.messages).map(|count| (count, op));
        if record.in_flight == 0 {
            let took = (world.now().saturating_sub(record.details(op).called.at), op);
            self.writes += 1;
            self.fastest = Some(self.fastest.map_or(took, |best| best.min(took)));
            self.cheapest = Some(self.cheapest.map_or(messages, |best| best.min(messages)));
            self.thriftiest = Some(self.thriftiest.map_or(disk, |best| best.min(disk)));
            self.quietest = Some(self.quietest.map_or(background, |best| best.min(background)));
        }
    }

    pub fn check(&self, record: &Record, chains: &Chains, rest: Span) -> Result<(), Violation> {
        let Economy { pass, writes, .. } = *self;
        if pass > PASS_MAX {
            return Ok(());
        }
        let changes = chains.created_since(rest).count();
        if changes > CHAIN_CHANGES_MAX {
            let summary = format!("with no faults, {changes} chains were started after {rest}");
            let events = chains.created_since(rest).take(2).map(|made| made.event).collect();
            let broken = Violation::new(PROPERTY.0, "a healthy chain keeps changing", summary);
            return Err(Violation { events, ..broken });
        }
        // Reads come several at once, and the first may be lucky every time.
        let (slow, reads) = (self.slow_reads.len(), self.reads);
        if writes >= WRITES_MIN && slow * 2 > reads {
            let summary = format!("at rest, {slow} of {reads} reads took over {}", self.time_max());
            let broken = Violation::new(PROPERTY.0, "most reads are slow", summary);
            return Err(record.cite(&self.slow_reads[..1], broken));
        }
        let (symptom, op, best) =
            match (self.fastest, self.cheapest, self.quietest, self.thriftiest) {
                _ if writes < WRITES_MIN => return Ok(()),
                (Some((took, op)), ..) if took > self.time_max() => {
                    ("every write is slow", op, format!("{took}, though a pass takes about {pass}"))
                }
                (_, Some((messages, op)), ..) if messages > MESSAGES_MAX => {
                    ("every write takes too many messages", op, format!("{messages} messages"))
                }
                (.., Some((messages, op)), _) if messages > BACKGROUND_MAX => {
                    ("an idle store chatters", op, format!("turns with {messages} other messages"))
                }
                (.., Some((count, op))) if count > NODES as u64 => (
                    "every write takes too much disk work",
                    op,
                    format!("{count} syncs and errands"),
                ),
                _ => return Ok(()),
            };
        let summary =
            format!("with no faults and no load, the best of {writes} writes took {best}");
        Err(record.cite(&[op], Violation::new(PROPERTY.0, symptom, summary)))
    }
}
