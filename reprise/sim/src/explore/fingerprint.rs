//! Takes a run's [`Fingerprint`], and finds its *divergence*: the point at which it first differs
//! from the same plan's run on an earlier build, and so reaches the code that was edited.
//!
//! A new plan has no earlier run. But a mutation repeats its parent's run up to the first change,
//! so a run that passes through the very trace hash of a known divergence has diverged there too.

use crate::{Handler, StandIn, Watcher};
use reprise_plan::{Actor, Fingerprint, NodeId, RunPoint, Span};
use rustc_hash::FxHashSet;

/// The events between two samples, and so the precision with which a divergence is located.
const EVENTS_PER_SAMPLE: u64 = 16;
/// Bounds a fingerprint's size. Nearly all short runs end sooner.
const SAMPLES_MAX: usize = 2_048;
/// A sample is one character. It misses a difference once in 64, but the next sample then sees it,
/// since each hash covers the whole run so far.
const DIGITS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// What is known of a plan's earlier runs.
#[derive(Default)]
pub(super) struct Earlier {
    pub fingerprint: Fingerprint,
    /// When it diverges, if another process has already found that.
    pub diverges_at: Option<Span>,
}

/// Stands between a run and its supervisor.
pub(super) struct Fingerprinter<'a> {
    supervisor: &'a mut dyn Watcher,
    earlier: &'a Earlier,
    /// The trace hashes at all the divergences that this process has seen.
    divergences: &'a mut FxHashSet<u64>,
    latest_node: NodeId,
    pub fingerprint: Fingerprint,
    pub diverged: Option<RunPoint>,
}

impl<'a> Fingerprinter<'a> {
    pub fn new(
        supervisor: &'a mut dyn Watcher,
        earlier: &'a Earlier,
        divergences: &'a mut FxHashSet<u64>,
    ) -> Fingerprinter<'a> {
        let (fingerprint, diverged) = Default::default();
        let latest_node = NodeId(0);
        Fingerprinter { supervisor, earlier, divergences, latest_node, fingerprint, diverged }
    }

    fn sample(&mut self, &Handler { hash, at, .. }: &Handler) {
        let digit = DIGITS[(crate::luck::mix(hash.0, 0) >> 58) as usize];
        let before = self.earlier.fingerprint.0.as_bytes().get(self.fingerprint.0.len());
        self.fingerprint.0.push(digit.into());
        if self.diverged.is_none()
            && (before.is_some_and(|&before| before != digit)
                || self.earlier.diverges_at.is_some_and(|known| at >= known)
                || self.divergences.contains(&hash.0))
        {
            self.diverged = Some(RunPoint { at, node: self.latest_node });
            self.divergences.insert(hash.0);
        }
    }
}

impl Watcher for Fingerprinter<'_> {
    fn stand_in(&self) -> Option<&'static dyn StandIn> {
        self.supervisor.stand_in()
    }

    fn entering(&mut self, handler: &Handler) {
        self.supervisor.entering(handler);
        if handler.number.is_multiple_of(EVENTS_PER_SAMPLE)
            && self.fingerprint.0.len() < SAMPLES_MAX
        {
            self.sample(handler);
        }
        if let Actor::Node(node) = handler.actor {
            self.latest_node = node;
        }
    }
}
