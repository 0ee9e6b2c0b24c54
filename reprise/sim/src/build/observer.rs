//! The [`Watcher`] for runs that the driver requests. It notes each handler in the flight recorder,
//! sends the trace, and stops a run that has too many events.

use crate::build::crash_report::{self, die};
use crate::build::recorder::FlightRecorder;
use crate::build::{channel, logging, output, watchdog};
use crate::{Handler, LogSource, OsShim, StackSource, Watcher};
use reprise_plan::protocol::{
    Cause, DISCARD_LINE, HOLD_LINE, Limits, RELEASE_LINE, Reply, Request, Tracing,
};
use reprise_plan::script::{Cue, Scene};
use reprise_plan::{Plan, Span, TraceEvent, TraceOptions};
use rustc_hash::FxHasher;
use std::fs::File;
use std::hash::{Hash, Hasher};
use std::io::{BufRead, BufReader};

/// The most events that one instant of simulated time may cause within itself.
const EVENTS_AT_ONCE_MAX: u64 = 500_000;
/// And so many more for each event that was caused earlier, such as one that a long pause held up.
const EVENTS_PER_EARLIER_CAUSE: u64 = 16;

/// Enough for the simulator's own calls, and the system's nearest ones.
const STACK_FRAMES_MAX: usize = 24;

/// A run's allowance of events is the sum of these three. A healthy run uses about a tenth of it.
const EVENTS_PER_RUN: u64 = 2_000_000;
const EVENTS_PER_SECOND: u64 = 5_000;
const EVENTS_PER_OPERATION: u64 = 100;
/// A run that outlasts its plan may go on at the rate that it was allowed over at least this long.
const PLANNED_SECONDS_MIN: u64 = 30;

pub struct Observer<'a> {
    recorder: &'a mut FlightRecorder,
    tracing: Tracing,
    events_max: u64,
    /// The allowance grows by this for each second of [`Handler::overtime`].
    events_per_extra_second: u64,
    /// The event before which a trial stops.
    stop_at: u64,
    /// How many events have a note that a later attempt must not replace, if notes are kept at all.
    kept_notes: Option<u64>,
    instant: Instant,
    text: FxHasher,
    /// Where cues come from, while a story is being told.
    teller: Option<&'a File>,
}

/// The events at the present instant of simulated time.
#[derive(Default)]
struct Instant {
    at: Span,
    first: u64,
    caused_earlier: u64,
}

impl Instant {
    /// Counts an event, and says whether time stands still.
    #[inline]
    fn stands_still(&mut self, at: Span, number: u64, cause: Option<u64>) -> bool {
        if at != self.at {
            *self = Instant { at, first: number, caused_earlier: 0 };
            return false;
        }
        self.caused_earlier += u64::from(cause.is_some_and(|cause| cause < self.first));
        number - self.first >= EVENTS_AT_ONCE_MAX + self.caused_earlier * EVENTS_PER_EARLIER_CAUSE
    }
}

impl<'a> Observer<'a> {
    pub fn new(
        plan: &Plan,
        tracing: Tracing,
        limits: Limits,
        recorder: &'a mut FlightRecorder,
    ) -> Observer<'a> {
        let events_max = allowance(plan).saturating_mul(limits.events_percent) / 100;
        let planned = plan.calm_at.as_micros().saturating_add(plan.calm_for.as_micros());
        let events_per_extra_second = events_max / (planned / 1_000_000).max(PLANNED_SECONDS_MIN);
        let stop_at = u64::MAX;
        logging::begin_run(!matches!(tracing, Tracing::Off));
        let (instant, text) = Default::default();
        Observer {
            recorder,
            tracing,
            events_max,
            events_per_extra_second,
            stop_at,
            kept_notes: None,
            instant,
            text,
            teller: None,
        }
    }

    pub fn take_cues_from(&mut self, socket: &'a File) {
        self.teller = Some(socket);
    }

    /// Makes the run a trial that ends after this event.
    pub fn stop_after(&mut self, event: u64) {
        self.stop_at = self.stop_at.min(event.saturating_add(1));
    }

    /// Notes each event only when the run first gets to it, which is also where a trial would stop.
    /// An abandoned attempt can change static variables, so a later one may hide a leak.
    pub fn keep_first_notes(&mut self) {
        self.kept_notes = Some(0);
    }

    fn send(&self, send: impl FnOnce()) {
        if let Tracing::Send(_) = self.tracing {
            // Waiting for a slow reader is neither a leak nor a hang.
            crash_report::set_armed(false);
            send();
            crash_report::set_armed(true);
        }
    }
}

/// The plan has not been validated yet, so this must not overflow on any input.
fn allowance(plan: &Plan) -> u64 {
    let count = |span: Span, rate: u64| u128::from(span.as_micros()) * u128::from(rate) / 1_000_000;
    let throughout = |rate| count(plan.calm_at, rate) + count(plan.calm_for, rate);
    let bursts = plan.workload.bursts.iter().map(|burst| burst.operations());
    let requests = plan.script.iter().flat_map(|script| &script.requests);
    let scripted = requests.map(|request| request.when.len() as u128);
    let operations = throughout(plan.workload.rate.into()) + bursts.chain(scripted).sum::<u128>();
    let events = u128::from(EVENTS_PER_RUN)
        + throughout(EVENTS_PER_SECOND)
        + operations * u128::from(EVENTS_PER_OPERATION);
    events.try_into().unwrap_or(u64::MAX)
}

impl Watcher for Observer<'_> {
    fn trace_options(&self) -> Option<TraceOptions> {
        match &self.tracing {
            Tracing::Off => None,
            Tracing::Discard => Some(TraceOptions::default()),
            Tracing::Send(options) => Some(options.clone()),
        }
    }

    fn os_shim(&self) -> Option<&'static dyn OsShim> {
        crate::build::os_shim::get()
    }

    fn probe_marks(&self) -> &'static [std::sync::atomic::AtomicU64] {
        self.recorder.probe_marks()
    }

    fn entering(&mut self, handler: &Handler) {
        watchdog::note_event(handler.number);
        if self.kept_notes.is_none_or(|kept| handler.number >= kept) {
            self.recorder.note(handler);
            self.kept_notes = self.kept_notes.map(|_| handler.number + 1);
        }
        if self.instant.stands_still(handler.at + handler.overtime, handler.number, handler.cause) {
            let detail = format_args!("time stood still for {EVENTS_AT_ONCE_MAX} events");
            die(Cause::Standstill, detail);
        }
        let extra_seconds = handler.overtime.as_micros() / 1_000_000;
        let extra = extra_seconds.saturating_mul(self.events_per_extra_second);
        if handler.number == self.events_max.saturating_add(extra) {
            let detail = format_args!("the run had not ended after {} events", handler.number);
            die(Cause::Storm, detail);
        }
        if handler.number == self.stop_at {
            crash_report::end_trial();
        }
    }

    fn log_source(&self) -> LogSource {
        logging::take_lines
    }

    fn stack_source(&self) -> StackSource {
        || crate::build::sys::walk_stack(&mut [0; STACK_FRAMES_MAX]).to_vec()
    }

    fn traced(&mut self, event: TraceEvent) {
        event.hash(&mut self.text);
        self.recorder.note_text(self.text.finish());
        self.send(|| channel::send_event(&event));
    }

    fn set_provisional(&mut self, is_provisional: bool) {
        self.send(|| channel::send_line(if is_provisional { HOLD_LINE } else { RELEASE_LINE }));
    }

    fn tells_story(&self) -> bool {
        self.teller.is_some()
    }

    fn cue(&mut self, scene: Scene) -> Option<Cue> {
        let socket = self.teller?;
        crash_report::set_armed(false);
        channel::reply(&Reply::Scene(scene));
        let line = BufReader::new(socket).lines().next();
        crash_report::set_armed(true);
        match serde_json::from_str(&line?.ok()?).ok()? {
            Request::Cue(cue) => cue,
            _ => None,
        }
    }

    fn comparing(&mut self) {
        watchdog::note_progress();
        output::count_afresh();
    }

    fn restarting(&mut self) {
        self.send(|| channel::send_line(DISCARD_LINE));
        if self.kept_notes.is_none() {
            self.recorder.begin_run();
        }
        self.instant = Instant::default();
        output::count_afresh();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of two million events at one instant at which time is found to stand still.
    fn standstill(cause: impl Fn(u64) -> u64) -> Option<u64> {
        let mut instant = Instant::default();
        (10..2_000_000).find(|&it| instant.stands_still(Span::secs(1), it, Some(cause(it))))
    }

    #[test]
    fn a_backlog_is_no_standstill_but_events_that_cause_each_other_are() {
        assert_eq!(standstill(|_| 3), None);
        assert_eq!(standstill(|event| if event < 700_000 { 3 } else { 10 }), None);
        assert_eq!(standstill(|event| event - 1), Some(10 + EVENTS_AT_ONCE_MAX));
    }
}
