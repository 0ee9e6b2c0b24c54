//! The outline of a whole run: who handled what, when, and because of which event.

use crate::explain::words;
use reprise_plan::{Actor, EventKind, Span, TraceEvent, TraceHash};
use std::collections::BTreeSet;
use std::rc::Rc;
use xxhash_rust::xxh3::xxh3_64;

/// A chain of causes is followed for at most this many steps.
const CHAIN_LIMIT: usize = 24;

/// One event without its payload.
pub struct Link {
    pub number: u64,
    pub at: Span,
    pub actor: Actor,
    pub kind: EventKind,
    pub label: Rc<str>,
    pub from: Option<Actor>,
    /// A hash of the name of the call that its bytes belong to, if they are of HTTP or gRPC.
    pub call: Option<u32>,
    pub cause: Option<u64>,
    /// The hash of the run up to here, by which two runs are compared.
    pub hash: TraceHash,
}

/// Every event's [`Link`], in order.
#[derive(Default)]
pub struct Links {
    all: Vec<Link>,
    labels: BTreeSet<Rc<str>>,
}

impl Links {
    pub fn add(&mut self, event: &TraceEvent) {
        let label = self.labels.get(&*event.label).cloned().unwrap_or_else(|| {
            let label: Rc<str> = event.label.as_str().into();
            self.labels.insert(label.clone());
            label
        });
        let TraceEvent { number, at, actor, kind, from, cause, hash, .. } = *event;
        let name = words::call_in(&event.detail).filter(|_| kind == EventKind::Connection);
        let call = name.map(|name| xxh3_64(name.as_bytes()) as u32);
        self.all.push(Link { number, at, actor, kind, label, from, call, cause, hash });
    }

    pub fn all(&self) -> &[Link] {
        &self.all
    }

    /// An event's place in [`Links::all`].
    pub fn position(&self, number: u64) -> Option<usize> {
        self.all.binary_search_by_key(&number, |link| link.number).ok()
    }

    pub fn get(&self, number: u64) -> Option<&Link> {
        self.position(number).map(|position| &self.all[position])
    }

    /// An event, its cause, the cause of that, and so on. The chain stops where it would begin to
    /// repeat itself, as a timer that sets itself does, since that leads only to the boot.
    pub fn chain(&self, number: u64) -> Vec<&Link> {
        let mut chain: Vec<&Link> = Vec::new();
        let mut next = self.get(number);
        while let Some(link) = next.filter(|_| chain.len() < CHAIN_LIMIT) {
            let same = |seen: &&&Link| {
                (seen.actor, seen.kind, &seen.label) == (link.actor, link.kind, &link.label)
            };
            let allowed = if link.kind == EventKind::Timer { 1 } else { 2 };
            if chain.iter().filter(same).count() >= allowed {
                break;
            }
            chain.push(link);
            next = link.cause.and_then(|cause| self.get(cause));
        }
        chain
    }
}
