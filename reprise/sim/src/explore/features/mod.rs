//! Turns a run into *features*: hashes of things that happened, free of times and node numbers, by
//! which runs can be compared. [`Signal`] lists the kinds.
//!
//! `extractor` follows the run. It measures near misses with `margins`, and reads log lines with
//! `line_shape`.

mod extractor;
mod line_shape;
mod margins;

pub(super) use extractor::Extractor;

use crate::expand::Moment;
use crate::profile::Signal;
use reprise_plan::{NodeId, Span};
use std::borrow::Cow;

/// What a run showed, apart from its outcome.
#[derive(Default)]
pub(super) struct RunFeatures {
    pub hits: Vec<Hit>,
    pub cues: Vec<super::cues::Cue>,
    /// The instructions through which threads communicated, and whether each was contested.
    pub sites: Vec<(String, bool)>,
    /// The sites that threads visited, if the run was to list them.
    pub visits: Option<super::census::Visits>,
    /// Each violation that the plan left out: a hash of its symptom, and where it was.
    pub leads: Vec<(u64, Moment)>,
    /// How the nodes were at its end.
    pub settled: Option<Moment>,
    /// In events.
    pub cost: u64,
}

/// A feature, and where a run showed it.
pub(super) struct Hit {
    pub signal: Signal,
    /// It is made from names, so it means the same in every build.
    pub feature: u64,
    pub moment: Moment,
    pub detail: Detail,
    /// What it cost to get there, in events.
    pub events: u64,
}

/// What a specialist needs to know of a feature, besides its moment.
#[derive(Clone)]
pub(super) enum Detail {
    None,
    /// The moment's node handled this message.
    Message {
        from: NodeId,
        kind: Cow<'static, str>,
        sent_at: Span,
    },
    /// The first two are as in a [`CrashPoint`](reprise_plan::CrashPoint).
    Disk {
        before: Option<String>,
        skip: u32,
        unsynced: usize,
    },
    /// This step of the runbook was under way.
    Step {
        step: &'static str,
        target: NodeId,
    },
    /// How near the run came to breaking the rule that `measure` is the hash of.
    Margin {
        measure: u64,
        distance: u64,
    },
}
