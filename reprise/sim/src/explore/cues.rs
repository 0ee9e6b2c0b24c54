//! Learns which probes and kinds of message mark a step of a protocol, and so are worth waiting for.

use crate::Rng;
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A stream whose messages begin with data has countless kinds.
const CUES_MAX: usize = 10_000;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cue {
    Message(Cow<'static, str>),
    Probe(usize),
}

/// How often each has come to a node that had not had it lately. A heartbeat seldom does.
#[derive(Default)]
pub(super) struct Cues(BTreeMap<Cue, u64>);

impl Cues {
    pub fn add(&mut self, cues: Vec<Cue>) {
        for cue in cues {
            if self.0.len() < CUES_MAX || self.0.contains_key(&cue) {
                *self.0.entry(cue).or_default() += 1;
            }
        }
    }

    /// A kind of message. Half are drawn in proportion to their counts, and half all alike.
    pub fn message(&self, rng: &mut Rng) -> Option<String> {
        let is_even = rng.percent(50);
        let drawn = self.0.iter().filter_map(|(cue, &count)| match cue {
            Cue::Message(kind) => Some((rng.next_u64() / if is_even { 1 } else { count }, kind)),
            Cue::Probe(_) => None,
        });
        drawn.min().map(|(_, kind)| kind.to_string())
    }

    /// One of them, with a weight that grows only slowly with its count.
    pub fn pick(&self, rng: &mut Rng) -> Option<Cue> {
        // A system may have ten times as many probes as kinds of message.
        let wants_message = rng.percent(60);
        let drawn = self.0.iter().map(|(cue, count)| {
            let is_other = matches!(cue, Cue::Message(_)) != wants_message;
            (is_other, rng.next_u64() / (count << 8).isqrt().isqrt(), cue)
        });
        drawn.min().map(|(.., cue)| cue.clone())
    }
}
