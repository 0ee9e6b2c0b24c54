//! Which shrunk samples share a cause.
//!
//! One bug is reached by many roads, and its samples differ widely in the probes and faults that
//! they need. So mere difference never splits a class; it takes a contradiction of what all the
//! rest agree on. Classes are merged when variations of one's plans turn into the other.

use super::flood::Flood;
use super::laws::{self, Laws};
use crate::wording::Wording;
use crate::{Cause, Class, Sample};
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};

/// The least share of a plan's variations that must fail in another way to link the two.
const TURNING_MIN: f64 = 0.04;
/// A class that seeds meet this often shows in the variations of any plan. That is no reason to
/// hide in it another that is this many times rarer.
const FLOOD_HAZARD: f64 = 0.1;
const SWAMPED_RATIO: usize = 50;
/// The kinds of fault that many bugs need, and that the shrinker puts in the place of others.
const PLAIN_FAULTS: [&str; 4] = ["crash", "power_loss", "pause", "partition"];

/// Sets of samples, by their places, in order of their first members. With each place come the laws
/// of its class whose breach set it apart, if any did.
pub(super) fn cluster(
    samples: &[(Seed, Sample)],
    floods: &BTreeMap<Class, Flood>,
    seeds_checked: u64,
) -> Vec<Vec<(usize, Laws)>> {
    let mut by_class = BTreeMap::<Class, Vec<usize>>::new();
    for (index, (_, sample)) in samples.iter().enumerate() {
        by_class.entry(Class::of(&sample.failure)).or_default().push(index);
    }
    let (mut strains, mut laws) = (Vec::new(), BTreeMap::new());
    for (class, members) in by_class {
        let (mut members, mut odd) = (members, Vec::new());
        if let Some(flood) = floods.get(&class) {
            let own: Vec<_> = members.iter().map(|&index| &samples[index]).collect();
            let laws = laws.entry(class.clone()).or_insert(laws::of(flood, &own));
            odd = split_off_dissent(samples, &mut members, flood, laws);
        }
        let usual = split_strangers(samples, members).into_iter().map(|it| (it, Laws::new()));
        for (members, breaks) in usual.chain(odd) {
            let cause = common_cause(members.iter().map(|&index| &samples[index].1));
            strains.push(Strain { class: class.clone(), members, cause, breaks });
        }
    }
    let mut links = BTreeSet::new();
    for (class, flood) in floods {
        // Another failure may have ended a seed first, and about half of its run with it.
        let others = floods.values().map(Flood::len).sum::<usize>() - flood.len();
        let chances = (seeds_checked as f64 - others as f64 / 2.0).max(flood.len() as f64);
        let hazard = -(1.0 - flood.len() as f64 / (chances + 1.0)).ln();
        for (from, strain) in strains.iter().enumerate().filter(|(_, it)| it.class != *class) {
            // A variation that fails in this way is far likelier the flood's than a dissenter's.
            let is_lawful =
                |&to: &usize| strains[to].class == *class && strains[to].breaks.is_empty();
            let lawful = (0..strains.len()).filter(is_lawful);
            let seeds = floods.get(&strain.class).map_or(0, Flood::len);
            let is_swamped = hazard >= FLOOD_HAZARD && seeds * SWAMPED_RATIO <= flood.len();
            if let Some(to) = lawful.max_by_key(|&to| likeness(&strain.cause, &strains[to].cause))
                && strain.turns_into(samples, &strains[to], hazard)
                && (!is_swamped || strain.shares_an_uncommon_fault(&strains[to]))
                && strain.approaches(samples, &laws[class])
            {
                links.extend([(from, to), (to, from)]);
            }
        }
    }
    let linked = |a: usize, b: usize| links.contains(&(a, b));
    let members = |strain: usize| {
        let Strain { members, breaks, .. } = &strains[strain];
        members.iter().map(|&index| (index, breaks.clone()))
    };
    let mut clusters: Vec<Vec<_>> = components((0..strains.len()).collect(), linked)
        .into_iter()
        .map(|joined| joined.into_iter().flat_map(members).collect())
        .collect();
    clusters.iter_mut().for_each(|members| members.sort_unstable());
    clusters.sort_unstable();
    clusters
}

/// Samples of one class that seem to have one cause.
struct Strain {
    class: Class,
    members: Vec<usize>,
    cause: Cause,
    breaks: Laws,
}

impl Strain {
    /// Whether this strain's plans turn into failures of another class, in a way that a separate
    /// bug would not. `hazard` is how often a random seed meets that class.
    fn turns_into(&self, samples: &[(Seed, Sample)], other: &Strain, hazard: f64) -> bool {
        let class = &other.class;
        let samples = || self.members.iter().map(|&index| &samples[index].1);
        let proven = samples().filter(|sample| sample.cause.classes.contains(class)).count();
        let tried: usize = samples().map(|sample| sample.variations.tried).sum();
        let failed = samples().flat_map(|sample| &sample.variations.failed);
        let turned: usize = failed.filter(|(its, _)| its == class).map(|(_, count)| count).sum();
        // A few seconds of these plans do half as well as a whole seed, so they are made for it.
        // No plan can show that of a flood, but both may need the same uncommon fault.
        let hazard = if self.shares_an_uncommon_fault(other) { 0.0 } else { hazard };
        let enriched = turned as f64 >= tried as f64 * (hazard / 2.0).max(TURNING_MIN);
        // One sample's proof can be luck: a flood wakes under almost any plan.
        (turned >= 2 && enriched) || (proven >= 2 && 2 * proven >= self.members.len())
    }

    fn shares_an_uncommon_fault(&self, other: &Strain) -> bool {
        let mut shared = self.cause.faults.intersection(&other.cause.faults);
        shared.any(|kind| !PLAIN_FAULTS.contains(&&**kind))
    }

    /// Whether most of its plans meet something that another class's laws demand.
    fn approaches(&self, samples: &[(Seed, Sample)], laws: &Laws) -> bool {
        let marks = self.members.iter().map(|&index| &samples[index].1.marks);
        2 * marks.filter(|marks| laws::are_approached(laws, marks)).count() > self.members.len()
    }
}

/// Takes out the samples that break a law of their class, in sets that break the same ones. This
/// is how a rare bug stands out from a common one with the same symptom.
fn split_off_dissent(
    samples: &[(Seed, Sample)],
    members: &mut Vec<usize>,
    flood: &Flood,
    laws: &Laws,
) -> Vec<(Vec<usize>, Laws)> {
    let shrunk_breaks = |index: usize| laws::broken_by(&samples[index].1.marks, laws);
    let breaks = |index: usize| {
        let mut broken = shrunk_breaks(index);
        broken.retain(|&law| !flood.shows(samples[index].0, law));
        broken
    };
    let dissenters = members.extract_if(.., |&mut index| !breaks(index).is_empty()).collect();
    let mut sets = Vec::new();
    for mut set in components(dissenters, |a, b| !shrunk_breaks(a).is_disjoint(&shrunk_breaks(b))) {
        let broken: Laws = set.iter().flat_map(|&index| breaks(index)).collect();
        // A long run may have kept a law by chance.
        set.extend(members.extract_if(.., |&mut index| shrunk_breaks(index).is_superset(&broken)));
        sets.push((set, broken));
    }
    sets
}

/// Splits samples into sets that fail in other words, or need no probe and no kind of fault in
/// common.
fn split_strangers(samples: &[(Seed, Sample)], members: Vec<usize>) -> Vec<Vec<usize>> {
    let cause = |index: usize| &samples[index].1.cause;
    let wordings: BTreeMap<_, _> =
        members.iter().map(|&index| (index, Wording::of(&samples[index].1.failure))).collect();
    let mut sets = components(members, |a, b| {
        !are_strangers(cause(a), cause(b)) && !wordings[&a].differs_from(&wordings[&b])
    });
    // One sample alone may only have been shrunk badly.
    sets.sort_by_key(|set| std::cmp::Reverse(set.len()));
    while sets.len() > 1
        && let Some(single) = sets.pop_if(|set| set.len() == 1)
    {
        sets[0].extend(single);
    }
    sets
}

fn are_strangers(a: &Cause, b: &Cause) -> bool {
    !a.probes.is_empty() && !b.probes.is_empty() && likeness(a, b) == 0
}

/// The share of all that either needs which both do, in thousandths.
fn likeness(a: &Cause, b: &Cause) -> usize {
    let (a, b): (BTreeSet<_>, BTreeSet<_>) = (a.needs().collect(), b.needs().collect());
    1_000 * a.intersection(&b).count() / a.union(&b).count().max(1)
}

/// How alike the causes of two campaigns' findings are, or `None` if they are different bugs.
pub(super) fn kinship(a: &Cause, b: &Cause) -> Option<usize> {
    (!a.classes.is_disjoint(&b.classes) && !are_strangers(a, b)).then(|| likeness(a, b))
}

/// How some samples fail, and what most of them need.
pub(super) fn common_cause<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> Cause {
    let most = |names: fn(&Cause) -> &BTreeSet<String>| {
        let mut counts = BTreeMap::<&String, usize>::new();
        for name in samples.clone().flat_map(|sample| names(&sample.cause)) {
            *counts.entry(name).or_default() += 1;
        }
        counts.retain(|_, count| 2 * *count > samples.clone().count());
        counts.into_keys().cloned().collect()
    };
    Cause {
        classes: samples.clone().map(|sample| Class::of(&sample.failure)).collect(),
        probes: most(|cause| &cause.probes),
        faults: most(|cause| &cause.faults),
    }
}

/// The sets of items that are joined by a chain of links.
fn components(mut items: Vec<usize>, linked: impl Fn(usize, usize) -> bool) -> Vec<Vec<usize>> {
    let mut components = Vec::new();
    while let Some(first) = items.pop() {
        let (mut component, mut done) = (vec![first], 0);
        while let Some(&item) = component.get(done) {
            component.extend(items.extract_if(.., |&mut other| linked(item, other)));
            done += 1;
        }
        components.push(component);
    }
    components
}
