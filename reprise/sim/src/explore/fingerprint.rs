//! Takes a run's [`Fingerprint`], and notes where it first differs from an earlier one.

use crate::{Handler, OsShim, Watcher};
use reprise_plan::{Actor, Fingerprint, NodeId, RunPoint};

/// The events between two samples, and so the precision with which a difference is located.
const EVENTS_PER_SAMPLE: u64 = 16;
/// Bounds a fingerprint's size. Nearly all short runs end sooner.
const SAMPLES_MAX: usize = 2_048;
/// A sample is one character. It misses a difference once in 64, but the next sample then sees it,
/// since each hash covers the whole run so far.
const DIGITS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// A [`Watcher`] that samples the run's hash, and forwards every call to another watcher.
pub(super) struct Fingerprinter<'a> {
    supervisor: &'a mut dyn Watcher,
    earlier: &'a [u8],
    latest_node: NodeId,
    pub fingerprint: Fingerprint,
    pub diverged: Option<RunPoint>,
}

impl<'a> Fingerprinter<'a> {
    pub fn new(supervisor: &'a mut dyn Watcher, earlier: &'a Fingerprint) -> Fingerprinter<'a> {
        Fingerprinter {
            supervisor,
            earlier: earlier.0.as_bytes(),
            latest_node: NodeId(0),
            fingerprint: Fingerprint::default(),
            diverged: None,
        }
    }
}

impl Watcher for Fingerprinter<'_> {
    fn os_shim(&self) -> Option<&'static dyn OsShim> {
        self.supervisor.os_shim()
    }

    fn comparing(&mut self) {
        self.supervisor.comparing();
    }

    fn restarting(&mut self) {
        self.supervisor.restarting();
        (self.latest_node, self.diverged) = (NodeId(0), None);
        self.fingerprint.0.clear();
    }

    fn entering(&mut self, handler: &Handler) {
        self.supervisor.entering(handler);
        let samples = &mut self.fingerprint.0;
        if handler.number.is_multiple_of(EVENTS_PER_SAMPLE) && samples.len() < SAMPLES_MAX {
            let digit = DIGITS[(crate::luck::mix(handler.hash.0, 0) >> 58) as usize];
            if self.earlier.get(samples.len()).is_some_and(|&earlier| earlier != digit) {
                self.diverged.get_or_insert(RunPoint { at: handler.at, node: self.latest_node });
            }
            samples.push(digit.into());
        }
        if let Actor::Node(node) = handler.actor {
            self.latest_node = node;
        }
    }
}
