//! The layout of the flight recorder: memory that a build's process shares with the driver, in
//! which it notes every handler as it starts.
//!
//! The notes outlive the process, so any crash can be attributed to a handler. When two runs of a
//! plan differ, their notes show where, without the difference having to be reproduced.
//!
//! The memory is an array of native 64-bit words. Every position here counts words.

use crate::{Actor, NodeId, Span, TraceHash};

/// Holds the number of handlers that the latest run has started.
pub const STARTED: usize = 0;
/// Holds the run's hash at the start of the latest handler.
pub const HASH: usize = 1;
/// Holds one more than the number of the event that caused the latest handler, or zero.
pub const CAUSE: usize = 2;
/// Holds a hash of all that has been traced of the latest run, log lines and descriptions included.
pub const TEXT_HASH: usize = 3;

/// How many distinct pairs of event kind and label fit. Any more share the last place.
pub const NAMES: usize = 1 << 12;
/// The room for each such pair, as JSON padded with spaces.
pub const NAME_WORDS: usize = 32;

/// The notes of a run's first events are all kept.
pub const FIRST_EVENTS: u64 = 1 << 22;
/// Beyond those, only so many of the latest are.
pub const LATEST_EVENTS: u64 = 1 << 12;
/// The size of a note.
pub const NOTE_WORDS: usize = 2;

/// Holds one more than the number of probes, or zero if the latest run has marked none. A word for each
/// probe follows, in the catalog's order, which is not zero once the run has reached it.
pub const PROBE_MARKS: usize =
    name_position(NAMES) + (FIRST_EVENTS + LATEST_EVENTS) as usize * NOTE_WORDS;
/// The most probes that can be marked.
pub const PROBES_MAX: usize = 1 << 16;

/// The size of the whole. Pages that a run does not reach cost nothing.
pub const WORDS: usize = PROBE_MARKS + 1 + PROBES_MAX;

/// Where a name is kept.
pub const fn name_position(name: usize) -> usize {
    8 + name * NAME_WORDS
}

/// Where an event's note is kept.
#[inline]
pub const fn note_position(event: u64) -> usize {
    let place = if event < FIRST_EVENTS { event } else { FIRST_EVENTS + event % LATEST_EVENTS };
    name_position(NAMES) + place as usize * NOTE_WORDS
}

/// The start of a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note {
    /// When it began.
    pub at: Span,
    /// Whose it is. Clients beyond the millionth are not told apart.
    pub actor: Actor,
    /// The index of its kind and label.
    pub name: usize,
    /// The [`digest`] of the run before it.
    pub digest: u32,
}

/// As much of a hash as a note keeps. It only locates a mismatch; whole hashes detect one.
#[inline]
pub fn digest(hash: TraceHash) -> u32 {
    (hash.0 ^ (hash.0 >> 32)) as u32
}

const FIRST_CLIENT: u32 = 256;
const WORLD: u32 = (1 << 20) - 1;

impl Note {
    /// Packs the fields of one. Copying the actor into a `Note` first stalled the processor.
    #[inline]
    pub fn words(at: Span, actor: &Actor, name: usize, digest: u32) -> [u64; NOTE_WORDS] {
        let actor = match *actor {
            Actor::Node(node) => u32::from(node.0),
            Actor::Client(client) => client.saturating_add(FIRST_CLIENT).min(WORLD - 1),
            Actor::World => WORLD,
        };
        let packed = u64::from(digest) << 32 | u64::from(actor) << 12 | name as u64;
        [at.as_micros(), packed]
    }

    /// Unpacks one.
    pub fn from_words([at, packed]: [u64; NOTE_WORDS]) -> Note {
        let actor = match packed as u32 >> 12 {
            WORLD => Actor::World,
            node @ ..FIRST_CLIENT => Actor::Node(NodeId(node as u8)),
            client => Actor::Client(client - FIRST_CLIENT),
        };
        let (name, digest) = (packed as usize % NAMES, (packed >> 32) as u32);
        Note { at: Span::micros(at), actor, name, digest }
    }
}
