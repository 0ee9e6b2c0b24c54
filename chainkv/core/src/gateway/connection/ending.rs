//! How the node ends a connection that its client would keep.
//!
//! A library repeats a pipeline whose connection breaks, even the part that was answered. So the
//! node closes only between pipelines, and answers all before that, if only with refusals. Nor does
//! it close within a transaction, whose rest the library would send bare on its next connection.
//! There are three steps, and it may begin at any: to wind down, to refuse and to cut off.

use super::Connection;
use crate::gateway::metrics::{Metrics, Outcome};
use crate::gateway::request::is_in_transaction_after;
use crate::gateway::resp::{self, Malformed, Oversized, Writer};
use alloc::vec::Vec;
use reprise_host::{Host, Instant, Span};

/// A client that has sent nothing for this long has sent all of its pipeline.
const QUIET: Span = Span::millis(200);
/// The same for one whose pipeline did not fit, when there is no hurry.
const QUIET_AFTER_OVERLOAD: Span = Span::secs(2);
/// A client that sends again as soon as it is answered is quiet only while it waits. So commands wait
/// for that quiet, for this long in each period.
const HOLD: Span = Span::millis(450);
const HOLD_PERIOD: Span = Span::secs(2);
/// A connection that many callers share is never quiet. But their commands come one by one, where
/// a pipeline fills its packets. So two arrivals in a row that are this short count as quiet too.
const SHORT_BYTES: usize = 512;
/// A connection that is neither is closed this long after its client first read all refusals.
const REFUSING_MAX: Span = Span::secs(30);
/// About as many refusals fill a turn.
const TURN_REFUSALS: u64 = 400;

/// Why a connection ends, as its refused commands are told. The first three index the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(in crate::gateway) enum Eviction {
    #[error("ERR max number of clients reached")]
    Full,
    #[error("UNAVAILABLE the login or request took too long to arrive; it had no effect")]
    Slow,
    #[error("UNAVAILABLE the node is overloaded; this command and all after it had no effect")]
    Overload,
    #[error("UNAVAILABLE the node is stopping; this command and all after it had no effect")]
    Stop,
    #[error(
        "UNAVAILABLE an earlier request was too large; this command and all after it had no effect"
    )]
    TooLarge,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::gateway) enum Step {
    /// Commands are still executed.
    WindDown,
    /// Those that have not begun are only counted, to be refused in their turn.
    Refuse,
    /// So is an unfinished one, after which no input can be understood.
    CutOff,
}

#[derive(Clone, Copy)]
pub(super) struct Ending {
    pub(super) step: Step,
    pub(super) why: Eviction,
    since: Instant,
    /// When the client last sent something, or may have been kept from it.
    heard_at: Instant,
    /// How many of the latest arrivals were short.
    short_arrivals: u8,
    /// How many bytes the client had sent when it was last seen to be between pipelines.
    boundary: Option<usize>,
    /// Whether an open transaction is all that has kept the connection from ending.
    awaits_exec: bool,
    /// Whether the commands that were refused leave one open, as their client sees it.
    is_in_transaction: bool,
    /// The rest of a request that is too large to be kept.
    oversized: Oversized,
    /// When the client first had no refusal left to read.
    pub(super) caught_up_at: Option<Instant>,
    /// Commands that have yet to get their refusal.
    pub(super) refusals: u64,
}

impl Ending {
    pub(super) fn heard(&mut self, now: Instant, bytes: usize) {
        self.heard_at = now;
        self.short_arrivals =
            if bytes < SHORT_BYTES { self.short_arrivals.saturating_add(1) } else { 0 };
    }

    fn is_quiet(self, now: Instant, silent_for: Span) -> bool {
        let is_urgent = matches!(self.why, Eviction::Stop | Eviction::TooLarge);
        now.since(self.heard_at).min(silent_for)
            >= if is_urgent { QUIET } else { QUIET_AFTER_OVERLOAD }
    }

    fn is_hold_time(self, now: Instant) -> bool {
        now.since(self.since).as_micros() % HOLD_PERIOD.as_micros() < HOLD.as_micros()
    }
}

impl Connection {
    pub(in crate::gateway) fn end(&mut self, step: Step, why: Eviction, now: Instant) {
        let ending = self.ending.get_or_insert(Ending {
            step,
            why,
            since: now,
            heard_at: now,
            short_arrivals: 0,
            boundary: None,
            awaits_exec: false,
            is_in_transaction: false,
            oversized: Oversized::default(),
            caught_up_at: None,
            refusals: 0,
        });
        if step >= ending.step {
            (ending.step, ending.why) = (step, why);
        }
        if step >= Step::Refuse {
            ending.is_in_transaction |= self.transaction.take().is_some();
            self.drop_commands();
        }
    }

    /// The next request is too large, and has had its error. What follows it is refused.
    pub(super) fn end_behind_large_request(&mut self, now: Instant) {
        self.end(Step::Refuse, Eviction::TooLarge, now);
        self.ending.iter_mut().for_each(|ending| ending.refusals -= 1);
    }

    /// Why its commands are refused, if they are.
    pub(in crate::gateway) fn refused_for(&self) -> Option<Eviction> {
        self.ending.as_ref().filter(|ending| ending.step >= Step::Refuse).map(|ending| ending.why)
    }

    fn is_in_transaction(&self) -> bool {
        self.transaction.is_some() || self.ending.is_some_and(|ending| ending.is_in_transaction)
    }

    pub(in crate::gateway) fn has_reached(&self, step: Step) -> bool {
        self.ending.is_some_and(|ending| ending.step >= step)
    }

    /// Notes whether all that has arrived ends a pipeline, given how much output is unsent.
    pub(in crate::gateway) fn look_for_boundary(&mut self, host: &mut dyn Host, unsent: usize) {
        let is_in_transaction = self.is_in_transaction();
        let taken = self.bytes_received - self.backlog();
        let Some(ending) = &mut self.ending else { return };
        let now = host.now();
        // A client that has yet to read its refusals may be pausing within its pipeline.
        if !self.reading || (ending.step == Step::Refuse && unsent > 0) {
            ending.heard(now, usize::MAX);
        }
        // One that has been passed was within a command, or is among the refused.
        ending.boundary.take_if(|boundary| *boundary < taken);
        ending.awaits_exec |=
            ending.boundary.take_if(|it| is_in_transaction && *it == taken).is_some();
        let is_shared = ending.short_arrivals >= 2 && !ending.is_hold_time(now);
        let is_single = is_shared || (ending.awaits_exec && ending.short_arrivals > 0);
        ending.awaits_exec &= is_in_transaction;
        if ending.is_quiet(now, host.silent_for(self.id))
            || (is_single && ending.boundary.is_none())
        {
            ending.boundary = Some(self.bytes_received);
        }
        self.is_held = ending.step == Step::WindDown
            && ending.boundary.is_none()
            && taken < self.bytes_received
            && ending.is_hold_time(now);
    }

    /// Whether the last `backlog` bytes begin a pipeline that must not be begun. It is safe to repeat.
    pub(super) fn is_at_boundary(&self, backlog: usize) -> bool {
        self.ending.is_some_and(|ending| ending.boundary == Some(self.bytes_received - backlog))
            && !self.is_in_transaction()
            && !self.ending.is_some_and(|ending| ending.oversized.is_unfinished())
    }

    /// Keeps only the number of the commands that have arrived.
    pub(super) fn drop_commands(&mut self) {
        let ending = self.ending.as_mut().expect("it is being refused");
        let (mut rest, mut words) = (&self.input[self.consumed..], resp::Words::new());
        let is_malformed = loop {
            match ending.oversized.skip(&mut rest) {
                Ok(true) => {}
                other => break other.is_err(),
            }
            match resp::parse(rest, &mut words) {
                Ok(Some(size)) => {
                    rest = &rest[size..];
                    ending.refusals += u64::from(!words.is_empty());
                    ending.is_in_transaction =
                        is_in_transaction_after(&words, ending.is_in_transaction);
                }
                Err(Malformed::TooLarge) if let Some(request) = Oversized::begin(&mut rest) => {
                    (ending.oversized, ending.refusals) = (request, ending.refusals + 1);
                }
                other => break other.is_err(),
            }
        };
        drop(words);
        if is_malformed || ending.step == Step::CutOff {
            // Even a client that has asked nothing is told why.
            ending.refusals = (ending.refusals + u64::from(!rest.is_empty())).max(1);
            (ending.step, rest) = (Step::CutOff, &[]);
        }
        (self.input, self.consumed) = (rest.into(), 0);
    }

    /// Writes a turn's worth of the refusals that are owed.
    pub(super) fn refuse(&mut self, output: &mut Vec<u8>, metrics: &mut Metrics) {
        let mut writer = Writer { output, dialect: self.dialect };
        let ending = self.ending.as_mut().expect("it is being refused");
        for _ in 0..ending.refusals.min(TURN_REFUSALS) {
            writer.error(ending.why);
            metrics.commands[Outcome::Unavailable as usize] +=
                u64::from(ending.why != Eviction::Full);
            (ending.refusals, self.idle_since) = (ending.refusals - 1, None);
        }
        self.is_deferred = ending.refusals > 0;
    }

    /// Whether to close it, given how much of its earlier output is unsent.
    pub(in crate::gateway) fn is_over(
        &mut self,
        unsent: usize,
        now: impl FnOnce() -> Instant,
    ) -> bool {
        let (is_held_up, is_anonymous) = (self.is_held_up(), self.is_anonymous());
        let is_at_boundary = self.is_at_boundary(self.backlog());
        let Some(ending) = self.ending.as_mut().filter(|_| !self.finished) else {
            return self.finished;
        };
        if is_anonymous || ending.step == Step::CutOff {
            return is_anonymous || !is_held_up;
        }
        if is_held_up || unsent > 0 {
            return false;
        }
        let (now, is_refusing) = (now(), ending.step == Step::Refuse);
        is_at_boundary
            || (is_refusing && now.since(*ending.caught_up_at.get_or_insert(now)) >= REFUSING_MAX)
    }
}
