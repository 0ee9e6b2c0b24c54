//! Which shrunk samples share a cause.
//!
//! One bug is reached by many roads, and its samples differ widely in the probes and faults that
//! they need. So mere difference never splits a class; it takes a contradiction of what all the
//! rest agree on. What is left of each class is a strain, and `turning` joins those.

use super::flood::Flood;
use super::laws::{self, Laws};
use super::turning::{Evidence, Strain};
use crate::wording::Wording;
use crate::{Cause, Class, Sample};
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};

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
    let (mut strains, mut places, mut laws) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (class, members) in by_class {
        let (mut members, mut odd) = (members, Vec::new());
        if let Some(flood) = floods.get(&class) {
            let own: Vec<_> = members.iter().map(|&index| &samples[index]).collect();
            let laws = laws.entry(class.clone()).or_insert(laws::of(flood, &own));
            odd = split_off_dissent(samples, &mut members, flood, laws);
        }
        let usual = split_strangers(samples, members).into_iter().map(|it| (it, Laws::new()));
        for (members, breaks) in usual.chain(odd) {
            let own: Vec<_> = members.iter().map(|&index| &samples[index].1).collect();
            let (cause, is_lawful) = (common_cause(own.iter().copied()), breaks.is_empty());
            strains.push(Strain { class: class.clone(), samples: own, cause, is_lawful });
            places.push(Vec::from_iter(members.into_iter().map(|index| (index, breaks.clone()))));
        }
    }
    let evidence = Evidence { strains: &strains, floods, laws: &laws, seeds_checked };
    let mut clusters: Vec<Vec<_>> = evidence
        .bugs()
        .into_iter()
        .map(|joined| joined.into_iter().flat_map(|strain| places[strain].clone()).collect())
        .collect();
    clusters.iter_mut().for_each(|members| members.sort_unstable());
    clusters.sort_unstable();
    clusters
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
pub(super) fn likeness(a: &Cause, b: &Cause) -> usize {
    let (a, b): (BTreeSet<_>, BTreeSet<_>) = (a.needs().collect(), b.needs().collect());
    1_000 * a.intersection(&b).count() / a.union(&b).count().max(1)
}

/// How alike the causes of two campaigns' findings are, or `None` if they are different bugs.
pub(super) fn kinship(a: &Cause, b: &Cause) -> Option<usize> {
    let sounds_alike = |class: &Class| {
        let of = |cause: &Cause| {
            let wordings = cause.wordings.iter().filter(|(its, _)| its == class);
            wordings.map(|(_, wording)| wording.clone()).collect::<Vec<_>>()
        };
        let (a, b) = (of(a), of(b));
        a.is_empty() || b.is_empty() || a.iter().any(|a| b.iter().any(|b| !a.differs_from(b)))
    };
    let fail_alike = a.classes.intersection(&b.classes).any(sounds_alike);
    (fail_alike && !are_strangers(a, b)).then(|| likeness(a, b))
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
        wordings: samples.clone().flat_map(|sample| sample.cause.wordings.clone()).collect(),
        probes: most(|cause| &cause.probes),
        faults: most(|cause| &cause.faults),
    }
}

/// The sets of items that are joined by a chain of links.
pub(super) fn components(
    mut items: Vec<usize>,
    linked: impl Fn(usize, usize) -> bool,
) -> Vec<Vec<usize>> {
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
