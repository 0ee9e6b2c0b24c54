//! What the store promises while one or two nodes are faulty. The simulator holds the clients'
//! history against it, as a part of `availability`.
//!
//! One failure stops service for at most four seconds. A node whose disk or link is slow sets the pace
//! for at most five. A node rejoins under any load. Timeouts above their defaults add to each limit.

use super::Chains;
use super::excuses::is_harmless;
use crate::record::{FIRST_OWN_CLIENT, Record};
use chainkv_core::{NODES, ReadMode, Settings};
use reprise::plan::{Action, Chance, Pick, Throttle, Window};
use reprise::{Operation, Service, ServiceLimits, Span, Tolerance};

/// One megabit. Nothing is promised of a network that is thinner all over.
const BYTES_PER_SECOND_MIN: u64 = 125_000;
/// Nor of one whose disks or links are all slower than this.
const SYNC_MAX: Span = Span::millis(200);
const HOP_MAX: Span = Span::millis(50);
const NOT_YET: Span = Span::micros(u64::MAX / 2);

pub struct ServiceRecord {
    limits: ServiceLimits,
    degraded: Spells,
    excused: Spells,
}

/// The times at which something was so.
#[derive(Default)]
struct Spells(Vec<Window>);

impl Spells {
    fn note(&mut self, is_so: bool, now: Span) {
        match self.0.last_mut().filter(|last| last.until == NOT_YET) {
            Some(last) if !is_so => last.until = now,
            None if is_so => self.0.push(Window { from: now, until: NOT_YET }),
            _ => {}
        }
    }
}

impl ServiceRecord {
    pub fn new(settings: &Settings) -> ServiceRecord {
        let usual = Settings::default();
        let extra = Span::millis(
            settings.silence_ms.saturating_sub(usual.silence_ms)
                + settings.stall_ms.saturating_sub(usual.stall_ms)
                + settings.retry_ms.saturating_sub(usual.retry_ms),
        );
        let limits = ServiceLimits {
            faulty_nodes: NODES as u8 / 2,
            stops_for: Span::secs(4) + extra,
            slow_for: Span::secs(5) + extra,
            slow_by: Span::millis(4 * settings.slow_ms + 100),
            rejoins_in: Span::secs(12) + extra,
        };
        ServiceRecord { limits, degraded: Spells::default(), excused: Spells::default() }
    }

    /// To be called when a chain has started, or a process has ended.
    pub fn note_members(&mut self, chains: &Chains, now: Span) {
        self.degraded.note(!chains.is_whole(), now);
    }

    pub fn set_excused(&mut self, is_excused: bool, now: Span) {
        self.excused.note(is_excused, now);
    }

    /// A node is about to leave for a reason that no fault of this time shows.
    pub fn excuse_moment(&mut self, now: Span) {
        self.excused.0.insert(0, Window { from: now, until: now });
    }

    /// A lease may be refused for a clock's sake, and a client that does not read delays itself. A command
    /// whose client left within moments was given no time to succeed.
    pub fn service(&self, record: &Record, reads_late: impl Fn(u32) -> bool) -> Service {
        let operation = |op| {
            let details = record.details(op);
            let is_promised = details.client < FIRST_OWN_CLIENT
                && details.mode != ReadMode::Lease
                && !reads_late(details.client)
                && !details.is_cancelled;
            is_promised.then(|| Operation {
                kind: if record.history.input(op).is_read() { "reads" } else { "writes" },
                node: Some(details.node),
                sent_at: details.called.at,
                ended_at: details.ended.map(|ended| ended.at),
                has_succeeded: record.reply(op).is_some(),
                event: details.called.event,
            })
        };
        Service {
            limits: self.limits,
            tolerance,
            operations: record.history.ids().filter_map(operation).collect(),
            degraded: self.degraded.0.clone(),
            excused: self.excused.0.clone(),
        }
    }
}

pub fn tolerance(action: &Action) -> Tolerance {
    // Of the faults that single out one kind of message, the store notices only the loss of all entries,
    // heartbeats or seals.
    let is_noticed = action.pick().and_then(|pick| pick.kind.as_deref()).is_none_or(|kind| {
        matches!(action, Action::Loss(Pick { per_million: Chance::CERTAIN, .. }))
            && ["append", "fetched", "heartbeat", "seal", "sealed"].contains(&kind)
    });
    match action {
        // Reads that need a round wait a tick for each renewal that is lost.
        Action::Buggify { site, .. } if site == "member.ignore_probe" => Tolerance::Excuse,
        _ if is_harmless(action) => Tolerance::Harmless,
        Action::Throttle(Throttle {
            bytes_per_second: BYTES_PER_SECOND_MIN..,
            queue_bytes: None,
            ..
        }) => Tolerance::Shortage,
        Action::DiskSlow { by } if *by <= SYNC_MAX => Tolerance::Shortage,
        Action::Reorder {
            pick: Pick { per_million: Chance::CERTAIN, kind: None, longer_than: None, .. },
            by,
            at_least,
        } if by == at_least && *by <= HOP_MAX => Tolerance::Shortage,
        Action::ReadSlow { by } if *by <= Span::millis(4 * Settings::default().slow_ms) => {
            Tolerance::Excuse
        }
        Action::Buggify { .. } | Action::Operator(_) | Action::Spare { .. } => Tolerance::Excuse,
        _ if is_noticed => Tolerance::Failure,
        _ => Tolerance::Excuse,
    }
}
