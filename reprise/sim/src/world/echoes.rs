//! The fault `echo`, which repeats old messages just when they are most easily taken for new ones.
//!
//! An *era* ends whenever a node boots or gains a role. The first and last messages of each kind
//! that a node is sent in an era are kept. Some of them arrive again just ahead of the first
//! messages of that kind in a later era, when the node is evidently waiting for one.

use super::World;
use super::network::OutgoingMessage;
use reprise_host::NodeId;
use reprise_plan::{Action, FaultKind, Plan, Span};
use rustc_hash::FxHashMap;

/// So many messages at the start of an era are kept, and are preceded by old ones.
const FIRST: usize = 4;
const COPIES_MAX: u64 = 12;

pub(crate) struct Echoes {
    /// The plan's echoes. With none, no message is kept.
    pub faults: Vec<usize>,
    pub era: u32,
    /// By receiver and kind.
    inboxes: FxHashMap<(NodeId, u16), Inbox>,
}

#[derive(Default)]
struct Inbox {
    era: u32,
    old: Vec<Kept>,
    new: Vec<Kept>,
}

struct Kept {
    from: NodeId,
    at: u64,
    cause: u64,
    digest: u64,
    bytes: Vec<u8>,
}

impl Echoes {
    pub fn new(plan: &Plan) -> Echoes {
        let is_echo = |&index: &usize| plan.faults[index].action.kind() == FaultKind::Echo;
        let faults = (0..plan.faults.len()).filter(is_echo).collect();
        Echoes { faults, era: 0, inboxes: FxHashMap::default() }
    }
}

impl World<'_> {
    /// Takes a message that is being sent, with its random bits.
    pub(super) fn echo(&mut self, message: OutgoingMessage<'_>, bits: u64) {
        let OutgoingMessage { from, to, kind, cause, digest, bytes, .. } = message;
        let (at, era) = (self.now, self.echoes.era);
        let inbox = self.echoes.inboxes.entry((to, kind)).or_default();
        if std::mem::replace(&mut inbox.era, era) != era {
            inbox.old.append(&mut inbox.new);
        }
        if let Some(last) = inbox.new.get_mut(FIRST) {
            (last.from, last.at, last.cause, last.digest) = (from, at, cause, digest);
            return bytes.clone_into(&mut last.bytes);
        }
        inbox.new.push(Kept { from, at, cause, digest, bytes: bytes.into() });
        let old = std::mem::take(&mut inbox.old);
        for place in 0..self.echoes.faults.len() {
            self.repeat_ahead_of(message, &old, self.echoes.faults[place], bits);
        }
        self.echoes.inboxes.entry((to, kind)).or_default().old = old;
    }

    fn repeat_ahead_of(&mut self, new: OutgoingMessage<'_>, old: &[Kept], fault: usize, bits: u64) {
        let (state, now) = (&self.faults[fault], self.now);
        let (Action::Echo { pick, by }, mut rng) = (&state.fault.action, state.rng_for(bits))
        else {
            unreachable!("only echoes are listed")
        };
        let is_picked = state.active
            && state.far_side.contains(new.to)
            && state.message_kind.is_none_or(|kind| kind == new.kind)
            && rng.per_million(pick.per_million.0);
        if !is_picked {
            return;
        }
        let is_covered = |it: &&Kept| {
            state.nodes.contains(it.from)
                && now < it.at + by.as_micros()
                && pick.covers_length(it.bytes.len())
        };
        let mut copies: Vec<_> = old.iter().filter(is_covered).collect();
        // Each message has a place of its own, so a narrower fault still repeats the same ones.
        copies.sort_by_cached_key(|it| state.rng_for(bits ^ it.digest).next_u64());
        copies.truncate(rng.log_uniform(1, COPIES_MAX) as usize);
        for &Kept { from, at, cause, digest, ref bytes } in copies {
            self.post(now + 1, OutgoingMessage { from, cause, digest, bytes, ..new });
            let (kind, age) = (self.hooks.label(new.kind), Span::micros(now - at));
            self.took_effect(fault, || {
                format!("preceded by a copy of {from}'s {kind} of {age} ago")
            });
        }
    }
}
