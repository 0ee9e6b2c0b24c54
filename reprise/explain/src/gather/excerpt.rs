//! The second pass: whole events, but only those in and around the story.

use super::{Seen, Survey};
use reprise_plan::Effect;
use std::collections::{BTreeMap, BTreeSet};

/// A longer list of effects loses its middle.
const EFFECT_LIMIT: usize = 60;
/// The text kept, over all events, before only the story's own events are still taken. The
/// allowance is for each event of the limit, so that a few huge ones cannot swell the page.
const BYTES_PER_EVENT: usize = 800;

/// The events that are kept whole.
pub struct Excerpt {
    pub events: BTreeMap<u64, Seen>,
    /// The story's events and their causes.
    essential: BTreeSet<u64>,
    /// Their neighbours.
    wanted: BTreeSet<u64>,
    bytes_allowed: usize,
    bytes_used: usize,
}

impl Excerpt {
    /// Plans to keep the story's events, their causes, and then what lies nearest to either.
    pub fn new(survey: &Survey, story: &[u64], limit: usize) -> Excerpt {
        let links = &survey.links;
        let essential: BTreeSet<u64> =
            story.iter().flat_map(|&event| links.chain(event)).map(|link| link.number).collect();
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
        Excerpt { events: BTreeMap::new(), essential, wanted, bytes_allowed: 0, bytes_used: 0 }
    }

    pub fn add(&mut self, mut seen: Seen) {
        let number = seen.event.number;
        let essential = self.essential.contains(&number);
        if !essential && !self.wanted.contains(&number) {
            return;
        }
        let effects = &mut seen.event.effects;
        if effects.len() > EFFECT_LIMIT {
            let middle = EFFECT_LIMIT / 2..effects.len() - EFFECT_LIMIT / 2;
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
}

fn size(seen: &Seen) -> usize {
    let effects = seen.event.effects.iter().map(|effect| crate::words::effect(effect).1.len());
    let changed = seen.after.lines().filter(|line| !seen.before.contains(line)).map(str::len);
    seen.event.detail.len() + effects.sum::<usize>() + changed.sum::<usize>()
}
