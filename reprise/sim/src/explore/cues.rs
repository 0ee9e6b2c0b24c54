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

    /// Up to `count` kinds of message, by the same weights.
    pub fn kinds(&self, count: usize, rng: &mut Rng) -> Vec<&'static str> {
        let draw = |(&cue, &seen): (&Cue, &u64)| match cue {
            Cue::Message(kind) => Some((rng.next_u64() / (seen << 8).isqrt().isqrt(), kind)),
            Cue::Probe(_) => None,
        };
        let mut drawn: Vec<_> = self.0.iter().filter_map(draw).collect();
        drawn.sort();
        drawn.into_iter().take(count).map(|(_, kind)| kind).collect()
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
