//! Learns which probes and kinds of message mark a step of a protocol, and so are worth waiting for.

use crate::Rng;
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cue {
    Message(&'static str),
    Probe(usize),
}

/// How often each has come to a node that had not had it lately. A heartbeat seldom does.
#[derive(Default)]
pub(super) struct Cues(BTreeMap<Cue, u64>);

impl Cues {
    pub fn add(&mut self, cues: Vec<Cue>) {
        cues.into_iter().for_each(|cue| *self.0.entry(cue).or_default() += 1);
    }

    /// A kind of message. Half are drawn in proportion to their counts, and half all alike.
    pub fn message(&self, rng: &mut Rng) -> Option<&'static str> {
        let is_even = rng.percent(50);
        let draw = |(&cue, &count): (&Cue, &u64)| match cue {
            Cue::Message(kind) => Some((rng.next_u64() / if is_even { 1 } else { count }, kind)),
            Cue::Probe(_) => None,
        };
        self.0.iter().filter_map(draw).min().map(|(_, kind)| kind)
    }

    /// One of them, with a weight that grows only slowly with its count.
    pub fn pick(&self, rng: &mut Rng) -> Option<Cue> {
        // A system may have ten times as many probes as kinds of message.
        let wants_message = rng.percent(60);
        let draw = |(&cue, count): (&Cue, &u64)| {
            let is_other = matches!(cue, Cue::Message(_)) != wants_message;
            (is_other, rng.next_u64() / (count << 8).isqrt().isqrt(), cue)
        };
        self.0.iter().map(draw).min().map(|(.., cue)| cue)
    }
}
