//! Every feature that this search has seen or been told of, each with a plan that shows it.
//!
//! Its counts stand for the whole hunt. Every process makes runs of the same kinds, so its own are a fair
//! sample, and no count needs to be sent.

use super::cues::Cues;
use super::features::{Detail, Hit};
use crate::Rng;
use crate::expand::Moment;
use crate::luck::mix;
use crate::profile::Signal;
use reprise_plan::Plan;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::rc::Rc;

/// The fixed cost of a run, expressed as a number of events.
pub(super) const OVERHEAD: u64 = 1_000;
/// Beyond this many features of one signal, new ones are ignored. It bounds the memory.
const ENTRIES_MAX: usize = 20_000;

/// One feature.
#[derive(Clone)]
pub(super) struct Entry {
    /// A plan that shows it, where it does, and after how many events.
    pub plan: Rc<Plan>,
    pub moment: Moment,
    pub detail: Detail,
    pub events: u64,
    /// About how many of the hunt's runs have shown it.
    pub runs: u64,
    /// About how many plans the hunt has made from it.
    pub mutations: u64,
}

impl Entry {
    pub fn new(plan: &Rc<Plan>, moment: Moment, detail: Detail, events: u64) -> Entry {
        Entry { plan: plan.clone(), moment, detail, events, runs: 1, mutations: 0 }
    }
}

#[derive(Default)]
pub(super) struct FeatureMap {
    pub cues: Cues,
    pub sites: super::shared_sites::SharedSites,
    pub census: super::census::Census,
    /// How the nodes were at the end of the latest run, which shows the roles that only one has.
    pub settled: Option<Moment>,
    /// How many runs other processes make for each that this one does.
    pub runs_elsewhere: u64,
    entries: BTreeMap<Signal, Vec<Entry>>,
    /// From a feature's ID to its place among the entries of its signal.
    places: FxHashMap<u64, usize>,
    /// For each measure of near misses, the places of its entries by distance.
    margins: BTreeMap<u64, BTreeMap<u64, usize>>,
}

/// The corpus tells kinds of feature apart by the top byte of their IDs.
pub(super) fn id(signal: Signal, feature: u64) -> u64 {
    (signal as u64) << 56 | mix(feature, 0) >> 8
}

impl FeatureMap {
    /// Takes the distinct features of one run. Returns those that were new.
    pub fn add(&mut self, plan: &Rc<Plan>, hits: Vec<Hit>, rng: &mut Rng) -> Vec<Hit> {
        let mut new = Vec::new();
        for hit in hits {
            let Some(&place) = self.places.get(&id(hit.signal, hit.feature)) else {
                new.extend(self.add_new(plan, &hit, 1).then_some(hit));
                continue;
            };
            let Hit { signal, moment, detail, events, .. } = hit;
            let entry = &mut self.entries.get_mut(&signal).expect("it has a place")[place];
            entry.runs += 1 + self.runs_elsewhere;
            // A cheaper plan always replaces the known one. A more expensive one sometimes
            // does, or the first settings and workload to reach a feature would be the only
            // ones ever tried. And the cheapest step is the one with the least to lose.
            let known = entry.events;
            if signal == Signal::Steps
                || events < known
                || rng.below(2 * events * events) < known * known
            {
                *entry = Entry { plan: plan.clone(), moment, detail, events, ..*entry };
            }
        }
        new
    }

    /// Takes a feature that so many runs have shown, unless it is known or there is no room. Says whether
    /// it did.
    pub fn add_new(&mut self, plan: &Rc<Plan>, hit: &Hit, runs: u64) -> bool {
        let (id, entries) =
            (id(hit.signal, hit.feature), self.entries.entry(hit.signal).or_default());
        if entries.len() >= ENTRIES_MAX || self.places.contains_key(&id) {
            return false;
        }
        if let Detail::Margin { measure, distance } = hit.detail {
            self.margins.entry(measure).or_default().insert(distance, entries.len());
        }
        self.places.insert(id, entries.len());
        entries
            .push(Entry { runs, ..Entry::new(plan, hit.moment, hit.detail.clone(), hit.events) });
        true
    }

    /// How many features of this signal are known.
    pub fn count(&self, signal: Signal) -> usize {
        self.entries.get(&signal).map_or(0, Vec::len)
    }

    /// Of `draws` features drawn at random, the one that is rarest and cheapest to get back to.
    pub fn rare(&mut self, signal: Signal, draws: usize, rng: &mut Rng) -> Option<Entry> {
        self.least(signal, draws, rng, |it| (it.runs + it.mutations) * (OVERHEAD + it.events))
    }

    /// Of `draws` features drawn at random, the one that has been mutated least, however common.
    pub fn least_tried(&mut self, signal: Signal, draws: usize, rng: &mut Rng) -> Option<Entry> {
        self.least(signal, draws, rng, |it| (1 + it.mutations) * (OVERHEAD + it.events))
    }

    /// One of the closest near misses by some measure. Each is half as likely as the one before.
    pub fn near_miss(&mut self, rng: &mut Rng) -> Option<Entry> {
        let measure = self.margins.values().nth(rng.below(self.margins.len() as u64) as usize)?;
        let rank = rng.next_u64().trailing_zeros() as usize % measure.len();
        let place = *measure.values().nth(rank)?;
        self.take(Signal::Margins, place, rng)
    }

    /// Of `draws` features drawn at random, the one with the lowest `cost`.
    pub fn least(
        &mut self,
        signal: Signal,
        draws: usize,
        rng: &mut Rng,
        cost: impl Fn(&Entry) -> u64,
    ) -> Option<Entry> {
        let entries = self.entries.get(&signal)?;
        let drawn = (0..draws).map(|_| rng.below(entries.len() as u64) as usize);
        let place = drawn.min_by_key(|&place| cost(&entries[place]))?;
        self.take(signal, place, rng)
    }

    /// Gives an entry as it was, and counts one more mutation of it.
    fn take(&mut self, signal: Signal, place: usize, rng: &mut Rng) -> Option<Entry> {
        let entry = self.entries.get_mut(&signal)?.get_mut(place)?;
        let mut taken = entry.clone();
        if self.runs_elsewhere > 0 {
            // A specialist that goes through a list by this count would repeat other processes' runs.
            taken.mutations += rng.between(0, self.runs_elsewhere);
        }
        entry.mutations += 1 + self.runs_elsewhere;
        Some(taken)
    }
}
