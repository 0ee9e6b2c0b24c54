//! Verifies that a store which has recovered, and is then left alone, keeps its chain, and answers
//! without waiting for a timeout. Retries, resends and chain changes can make up for a broken
//! ordinary path so well that no other check notices.
//!
//! Any one write may be unlucky, so only the best of many is checked. It does not check the store
//! under load, and networks and disks so slow that the store's timeouts are bound to go off.

use super::Chains;
use super::excuses::faults_since;
use crate::record::Record;
use chainkv_core::NODES;
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Setup, Span};

pub const PROPERTY: (&str, &str) = (
    "efficiency",
    "No work is done without need, and none is left to a timeout that could be done at once.",
);

/// A very late heartbeat or sync may cost a chain now and then.
const CHAIN_CHANGES_MAX: usize = 10;
/// With fewer writes, even the best might have been unlucky.
const WRITES_MIN: u32 = 16;
/// Beyond this time for a typical pass, nothing is checked.
const PASS_MAX: Span = Span::millis(100);
/// Leaves a store room to batch, but is less than the shortest `retry_ms`.
const SLACK: Span = Span::millis(50);

/// A long sync or job may hold a pipeline up now and then.
const STALLS_MAX: u32 = 8;

pub struct Efficiency {
    /// The typical time for a write to go from a client, through every disk, and back.
    pass: Span,
    /// The writes at rest that met no other operation, and the best that they did.
    writes: u32,
    fastest: Option<(Span, OpId)>,
    /// The reads at rest, and those that were slow.
    reads: usize,
    slow_reads: Vec<OpId>,
}

impl Efficiency {
    pub fn new(setup: &Setup<'_>) -> Efficiency {
        let [hop, sync] = ["network_latency_us", "sync_latency_us"].map(|it| setup.settings[it]);
        Efficiency {
            pass: Span::micros((NODES as u64 + 3) * hop + NODES as u64 * sync),
            writes: 0,
            fastest: None,
            reads: 0,
            slow_reads: Vec::new(),
        }
    }

    fn time_max(&self) -> Span {
        self.pass * 3 + SLACK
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
        if record.in_flight == 0 {
            let took = (world.now().saturating_sub(record.details(op).called.at), op);
            self.writes += 1;
            self.fastest = Some(self.fastest.map_or(took, |best| best.min(took)));
        }
    }

    pub fn check(&self, record: &Record, chains: &Chains, rest: Span) -> Result<(), Violation> {
        let Efficiency { pass, writes, .. } = *self;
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
        let is_slow = |&(took, _): &(Span, OpId)| writes >= WRITES_MIN && took > self.time_max();
        let Some((took, op)) = self.fastest.filter(is_slow) else { return Ok(()) };
        let summary = format!(
            "with no faults and no load, the best of {writes} writes took {took}, \
             though a pass takes about {pass}"
        );
        Err(record.cite(&[op], Violation::new(PROPERTY.0, "every write is slow", summary)))
    }
}

/// The replies to pipelines have [stalled](super::Pace::is_stall) so often, though their clients read
/// at once.
pub fn check_stalls(world: &dyn Inspector, node: NodeId, stalls: u32) -> Result<(), Violation> {
    if stalls <= STALLS_MAX || !faults_since(world, Span::ZERO).is_empty() {
        return Ok(());
    }
    let summary =
        format!("with no faults, replies to pipelines paused {stalls} times, last on {node}");
    let broken = Violation::new(PROPERTY.0, "a pipeline waits for timers", summary);
    Err(Violation { nodes: vec![node], ..broken })
}
