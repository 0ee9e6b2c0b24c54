//! The second pass: whole events, but only those in and around the report.

use super::{Seen, Summary};
use crate::runner::Frame;
use reprise_plan::{Effect, FileState};
use std::collections::{BTreeMap, BTreeSet};

/// A longer list of effects loses its middle.
const EFFECT_LIMIT: usize = 60;
const ESSENTIAL_EFFECT_LIMIT: usize = 600;
/// The text kept, over all events, before only the report's own events are still taken. The
/// allowance is for each event of the limit, so that a few huge ones cannot swell the page.
const BYTES_PER_EVENT: usize = 800;

/// The events that are kept whole.
pub struct Excerpt {
    pub events: BTreeMap<u64, Seen>,
    /// The nodes' files after each of [`Summary::disk_events`].
    pub disks: BTreeMap<u64, Vec<FileState>>,
    /// The report's events and their causes.
    essential: BTreeSet<u64>,
    /// Their neighbours.
    wanted: BTreeSet<u64>,
    bytes_allowed: usize,
    bytes_used: usize,
}

impl Excerpt {
    /// Plans to keep the report's events, their causes, and then what lies nearest to either.
    pub fn new(summary: &Summary, report: &[u64], limit: usize) -> Excerpt {
        let links = &summary.links;
        let essential: BTreeSet<u64> =
            report.iter().flat_map(|&event| links.chain(event)).map(|link| link.number).collect();
        let centres: Vec<usize> = essential.iter().filter_map(|&n| links.position(n)).collect();
        let distance = |position: usize| {
            let next = centres.partition_point(|&centre| centre < position);
            let around = centres[next.saturating_sub(1)..].iter().take(2);
            around.map(|centre| centre.abs_diff(position)).min().unwrap_or(position)
        };
        let mut nearest: Vec<usize> = (0..links.all().len()).collect();
        if nearest.len() > limit {
            nearest.select_nth_unstable_by_key(limit, |&position| (distance(position), position));
            nearest.truncate(limit);
        }
        let wanted = nearest.into_iter().map(|position| links.all()[position].number).collect();
        let (events, disks) = Default::default();
        Excerpt { events, disks, essential, wanted, bytes_allowed: 0, bytes_used: 0 }
    }

    pub fn add(&mut self, mut seen: Seen) {
        let number = seen.event.number;
        let is_unlisted = |it: &mut Effect| matches!(it, Effect::File(_) | Effect::Stored { .. });
        // These come last, so the notes keep their indices.
        for effect in seen.event.effects.extract_if(.., is_unlisted) {
            if let Effect::File(file) = effect {
                self.disks.entry(number).or_default().push(file);
            }
        }
        let essential = self.essential.contains(&number);
        if !essential && !self.wanted.contains(&number) {
            return;
        }
        let effects = &mut seen.event.effects;
        let limit = if essential { ESSENTIAL_EFFECT_LIMIT } else { EFFECT_LIMIT };
        if effects.len() > limit {
            let middle = limit / 2..effects.len() - limit / 2;
            seen.notes.retain(|&place, _| place < middle.start);
            let note = Effect::Call(format!("… {} more effects", middle.len()));
            effects.splice(middle, [note]);
            effects.shrink_to_fit();
        }
        let bytes = size(&seen);
        self.bytes_allowed += BYTES_PER_EVENT;
        if essential || self.bytes_used + bytes <= self.bytes_allowed + (1 << 20) {
            self.bytes_used += bytes;
            self.events.insert(number, seen);
        }
    }

    /// Turns the addresses of stacks into the system's own calls.
    pub fn find_callers(&mut self, look_up: impl Fn(&[u64]) -> Vec<Frame>) {
        // Each call with a new address parses the build's debugging information, so one has them all.
        let notes = self.events.values().flat_map(|seen| seen.notes.values());
        look_up(&Vec::from_iter(notes.flat_map(|notes| notes.stack.iter().copied())));
        let notes = self.events.values_mut().flat_map(|seen| seen.notes.values_mut());
        for notes in notes.filter(|notes| !notes.stack.is_empty()) {
            notes.callers = look_up(&notes.stack);
        }
    }
}

fn size(seen: &Seen) -> usize {
    let effects =
        seen.event.effects.iter().map(|effect| crate::explain::words::effect(effect).1.len());
    let changed = seen.after.lines().filter(|line| !seen.before.contains(line)).map(str::len);
    seen.event.detail.len() + effects.sum::<usize>() + changed.sum::<usize>()
}
