//! Measures for how long service fell short in a phase. A run and its twins are measured alike.

use super::phases::Phase;
use crate::{Operation, Service};
use reprise_plan::{Span, Window};

/// As in [`ServiceLimits::slow_by`](crate::ServiceLimits::slow_by).
const TIMES_USUAL: u64 = 4;
/// If nothing is asked for this share of a limit, service may have resumed unseen.
const UNSEEN_SHARE: u64 = 4;

/// The worst stretch of one kind.
#[derive(Clone, Copy, Default)]
pub(super) struct Lapse {
    pub from: Span,
    pub until: Span,
    /// How much of that time counts against the limit.
    pub length: Span,
}

impl Lapse {
    fn worse(self, other: Lapse) -> Lapse {
        if other.length > self.length { other } else { self }
    }
}

/// The operations of one kind that were sent to sound nodes in some time, oldest first.
pub(super) struct Demand {
    pub operations: Vec<Operation>,
    /// What happened later is not known of a twin, and so counts for no run.
    until: Span,
}

impl Demand {
    /// The service's operations must be in order of time.
    pub fn new(service: &Service, phase: &Phase, kind: &str, during: Window) -> Demand {
        let (all, suspects) = (&service.operations, phase.episode.suspects());
        let sent = all[all.partition_point(|it| it.sent_at < during.from)..].iter();
        let sent = sent.take_while(|it| it.sent_at < during.until).copied();
        let is_sound = |it: &Operation| it.node.is_none_or(|node| !suspects.contains(node));
        let operations = sent.filter(|it| it.kind == kind && is_sound(it)).collect();
        Demand { operations, until: during.until }
    }

    fn end_of(&self, operation: &Operation) -> Span {
        operation.ended_at.map_or(self.until, |at| at.clamp(operation.sent_at, self.until))
    }

    /// The median time that one took.
    pub fn usual(&self) -> Option<Span> {
        let took = self.operations.iter().map(|it| self.end_of(it) - it.sent_at);
        let (mut took, middle) = (took.collect::<Vec<_>>(), self.operations.len() / 2);
        (!took.is_empty()).then(|| *took.select_nth_unstable(middle).1)
    }

    /// The longest time in which clients kept asking, and nothing succeeded.
    pub fn stop(&self, limit: Span) -> Lapse {
        let succeeded = self.operations.iter().filter(|it| it.has_succeeded);
        let mut successes: Vec<Span> = succeeded.map(|it| self.end_of(it)).collect();
        successes.sort_unstable();
        let (mut worst, mut present) = (Lapse::default(), None::<(Lapse, Span)>);
        for operation in &self.operations {
            let sent_at = operation.sent_at;
            present.take_if(|(it, ends)| {
                sent_at >= *ends || sent_at > it.until + limit / UNSEEN_SHARE
            });
            let (stop, ends) = present.get_or_insert_with(|| {
                let next = successes.get(successes.partition_point(|&at| at < sent_at));
                (Lapse { from: sent_at, ..Lapse::default() }, *next.unwrap_or(&self.until))
            });
            stop.until = stop.until.max(self.end_of(operation).min(*ends));
            stop.length = stop.until - stop.from;
            worst = worst.worse(*stop);
        }
        worst
    }

    /// The stretch in which bad service most outweighed good. Each operation stands for the time
    /// until the next, so a burst counts for little, and brief recoveries hide no lasting trouble.
    pub fn slowdown(&self, limit: Span, usual: Span, slow_by: Span) -> Lapse {
        let (mut worst, mut present) = (Lapse::default(), Lapse::default());
        for (nth, operation) in self.operations.iter().enumerate() {
            let (sent_at, end) = (operation.sent_at, self.end_of(operation));
            let next = self.operations.get(nth + 1).map_or(self.until, |it| it.sent_at);
            let has_failed = end < self.until && !operation.has_succeeded;
            if has_failed || end - sent_at > usual * TIMES_USUAL + slow_by {
                if present.length == Span::ZERO {
                    present.from = sent_at;
                }
                present.until = next.min(end.max(sent_at + limit / UNSEEN_SHARE));
                present.length += present.until - sent_at;
                worst = worst.worse(present);
            } else {
                present.length = present.length.saturating_sub(next - sent_at);
            }
        }
        worst
    }
}

/// The time from the end of the faults until every node first took part again.
pub(super) fn absence(service: &Service, phase: &Phase) -> Lapse {
    let from = phase.episode.during.until;
    let degraded = service.degraded.iter().find(|it| it.contains(from));
    let until = degraded.map_or(from, |it| it.until.min(phase.during.until));
    Lapse { from, until, length: until.saturating_sub(from) }
}
