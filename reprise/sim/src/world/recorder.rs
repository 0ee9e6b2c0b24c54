//! Numbers events, hashes all that happens, and writes the trace when one is wanted.
//!
//! Tracing must not change the hash or the run.

use super::SimulatedOs;
use super::set_up::Overtime;
use crate::annotate::{Annotator, Followed};
use crate::digest::Digest;
use crate::{EntropyUsed, Handler, Watcher};
use reprise_plan::{Actor, Effect, EventKind, Span, TraceEvent, TraceHash, TraceOptions};
use std::rc::Rc;

pub(crate) struct Recorder<'a> {
    pub watcher: &'a mut dyn Watcher,
    pub options: Option<TraceOptions>,
    pub followed: Rc<[Followed]>,
    pub digest: Digest,
    pub overtime: Overtime,
    /// How many events have begun.
    pub events: u64,
    /// The event being handled, if it is traced.
    pub traced: Option<Box<TraceEvent>>,
    /// While set, the traced events are provisional: a kill up to this time could restart the run.
    provisional_until: Option<u64>,
    /// How many events came before the provisional ones.
    pub settled_events: u64,
    /// Present if the system's OS calls are simulated.
    pub os_calls: Option<Box<SimulatedOs>>,
}

impl<'a> Recorder<'a> {
    pub fn new(watcher: &'a mut dyn Watcher, booted_at: u64) -> Recorder<'a> {
        let options = watcher.trace_options();
        Recorder {
            watcher,
            followed: options
                .iter()
                .flat_map(|it| &it.follow)
                .map(|it| Followed::new(it))
                .collect(),
            options,
            digest: Digest::default(),
            overtime: Overtime::new(booted_at),
            events: 0,
            traced: None,
            provisional_until: None,
            settled_events: 0,
            os_calls: None,
        }
    }

    pub fn wants_states(&self) -> bool {
        self.options.as_ref().is_some_and(|options| options.states)
    }

    /// Makes the trace provisional, from the present event until that time.
    #[inline]
    pub fn hold_trace(&mut self, until: u64) {
        if self.options.is_some() {
            if self.provisional_until.is_none() {
                self.settled_events = self.current();
                self.watcher.set_provisional(true);
            }
            self.provisional_until = self.provisional_until.max(Some(until));
        }
    }

    /// Takes up the trace of an abandoned attempt after its settled events.
    pub fn resume_trace(&mut self, settled_events: u64, provisional_until: u64) {
        self.hold_trace(provisional_until);
        self.settled_events = settled_events;
    }

    /// The number of the event being handled.
    #[inline]
    pub fn current(&self) -> u64 {
        self.events.saturating_sub(1)
    }

    /// Starts an event, and ends the last. `content` stands for its payload in the hash.
    #[inline]
    pub fn begin(
        &mut self,
        at: u64,
        actor: Actor,
        kind: EventKind,
        label: &'static str,
        content: u64,
        cause: Option<u64>,
    ) {
        self.end();
        let set_up = self.overtime.set_up(at);
        let handler = Handler {
            number: self.events,
            at: Span::micros(at - set_up),
            overtime: Span::micros(set_up + self.overtime.calm),
            actor,
            kind,
            label,
            cause,
            hash: TraceHash(self.digest.0),
        };
        self.watcher.entering(&handler);
        self.events += 1;
        let party = match actor {
            Actor::World => 0,
            Actor::Node(node) => 1 + u64::from(node.0),
            Actor::Client(client) => 32 + u64::from(client),
        };
        self.digest.add(at << 20 ^ party << 4 ^ kind as u64);
        self.digest.add(content);
        if self.options.is_some() {
            self.begin_tracing(&handler, at);
        }
    }

    #[cold]
    fn begin_tracing(&mut self, handler: &Handler, at: u64) {
        // These belong to an event that was not chosen.
        self.discard_logged();
        if self.provisional_until.take_if(|until| *until < at).is_some() {
            self.watcher.set_provisional(false);
        }
        let Some(TraceOptions { nodes, window, .. }) = &self.options else { return };
        let chosen = |nodes: &Vec<_>| nodes.iter().any(|&node| handler.actor == Actor::Node(node));
        if nodes.as_ref().is_none_or(chosen)
            && window.is_none_or(|window| window.contains(handler.at))
        {
            self.traced = Some(Box::new(TraceEvent {
                number: handler.number,
                at: handler.at,
                actor: handler.actor,
                kind: handler.kind,
                label: handler.label.into(),
                detail: String::new(),
                from: None,
                cause: handler.cause,
                skew: 0,
                effects: Vec::new(),
                state: None,
                hash: handler.hash,
            }));
        }
    }

    /// Fills in the event, if it is traced.
    #[inline]
    pub fn describe(&mut self, fill: impl FnOnce(&mut TraceEvent)) {
        if let Some(event) = &mut self.traced {
            fill(event);
        }
    }

    #[inline]
    pub fn note(&mut self, effect: impl FnOnce() -> Effect) {
        if self.traced.is_some() {
            self.add(effect());
        }
    }

    #[cold]
    fn add(&mut self, effect: Effect) {
        self.add_logged();
        self.describe(|event| event.effects.push(effect));
    }

    /// What adds notes to the event that is being traced.
    #[cold]
    pub fn annotator(&self) -> Annotator {
        Annotator {
            log_source: self.watcher.log_source(),
            followed: self.followed.clone(),
            stack_source: self.wants_stacks().then(|| self.watcher.stack_source()),
        }
    }

    pub fn wants_stacks(&self) -> bool {
        self.options.as_ref().is_some_and(|it| it.stacks.contains(&self.current()))
    }

    pub fn discard_logged(&mut self) {
        self.watcher.log_source()();
    }

    /// Puts lines that bypassed the host in their place among the effects.
    fn add_logged(&mut self) {
        let lines = self.watcher.log_source()();
        self.describe(|event| {
            // The rest of a killed handler runs, but never happened.
            let is_down = |effect: &Effect| matches!(effect, Effect::Down(_));
            if !lines.is_empty() && !event.effects.iter().any(is_down) {
                event.effects.extend(lines);
            }
        });
    }

    /// Traces a send. `describe` gives its label and its decoded payload.
    #[inline]
    pub fn sent(
        &mut self,
        to: Actor,
        bytes: &[u8],
        describe: impl FnOnce() -> (&'static str, String),
    ) {
        if self.traced.is_some() {
            let annotator = self.annotator();
            let notes = annotator.carries(bytes).into_iter().chain(annotator.stack());
            let wanted = self.options.as_ref().is_some_and(|options| options.bytes);
            let bytes = if wanted { bytes.to_vec() } else { Vec::new() };
            let (label, detail) = describe();
            self.add(Effect::Sent { to, label: label.into(), detail, bytes });
            self.describe(|event| event.effects.extend(notes));
        }
    }

    /// Hashes a host call, and traces it.
    #[inline]
    pub fn call(&mut self, tag: u8, word: u64, describe: impl FnOnce() -> String) {
        self.digest.add(word ^ u64::from(tag) << 56);
        self.note(|| Effect::Call(describe()));
    }

    #[inline]
    pub fn end(&mut self) {
        if self.os_calls.is_some() {
            self.note_drawn();
        }
        if self.traced.is_some() {
            self.hand_over();
        }
    }

    #[inline(never)]
    fn note_drawn(&mut self) {
        if let Some(EntropyUsed { bytes, digest }) =
            self.os_calls.as_mut().and_then(|it| it.take_entropy_used())
        {
            self.call(b'e', digest, || {
                format!("a library drew {bytes} random bytes: {digest:016x}")
            });
        }
    }

    #[cold]
    fn hand_over(&mut self) {
        self.add_logged();
        if let Some(event) = self.traced.take().filter(|it| it.number >= self.settled_events) {
            self.watcher.traced(TraceEvent { hash: TraceHash(self.digest.0), ..*event });
        }
    }
}
