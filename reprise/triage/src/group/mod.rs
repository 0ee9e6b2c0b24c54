//! Sorts failing seeds into findings.
//!
//! Seeds with one [`Class`] start as one finding. Shrunk samples then split and merge findings,
//! and each seed that was not shrunk follows the sample that its signature most resembles.

mod cluster;
mod flood;
mod laws;
mod naming;
mod turning;

use crate::{Cause, Class, Sample, Signature};
use cluster::cluster;
use flood::Flood;
use laws::Laws;
use reprise_plan::{FailureKind, Seed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

/// A finding's name, such as `F-3a9c21`. It stays the same from build to build.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FindingId(pub String);

impl fmt::Display for FindingId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl std::str::FromStr for FindingId {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<FindingId, Self::Err> {
        Ok(FindingId(text.into()))
    }
}

/// Failing seeds that seem to have one cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// Its name.
    pub id: FindingId,
    /// Whether it is one of those given to [`Groups::new`].
    pub known: bool,
    /// How its example fails.
    pub class: Class,
    /// What its members have in common. Pass it to [`Groups::new`] in later campaigns.
    pub cause: Cause,
    /// Every member, in order.
    pub seeds: Vec<Seed>,
    /// The member from which `sample` came, or else the first.
    pub example_seed: Seed,
    /// The smallest of its shrunk members.
    pub sample: Option<Sample>,
}

/// The failing seeds of one campaign. To resume one, add its signatures and then its samples
/// again, in their first order.
#[derive(Debug, Default)]
pub struct Groups {
    known: Vec<(FindingId, Cause)>,
    floods: BTreeMap<Class, Flood>,
    samples: Vec<(Seed, Sample)>,
}

impl Groups {
    /// No seeds yet. `known` are the findings of earlier campaigns, which keep their names.
    pub fn new(known: Vec<(FindingId, Cause)>) -> Groups {
        Groups { known, ..Groups::default() }
    }

    /// Adds a failing seed.
    pub fn add(&mut self, seed: Seed, signature: Signature) {
        self.floods.entry(signature.class).or_default().add(seed, signature.marks);
    }

    /// The seed to [`examine`](crate::examine) next, which is then not offered again. The first of
    /// each class is always offered. With `spare` time, so are two more, and then the most unusual.
    pub fn next_to_shrink(&mut self, spare: bool) -> Option<Seed> {
        let shrinkable =
            self.floods.iter_mut().filter(|(class, _)| class.kind != FailureKind::Nondeterminism);
        let offers = shrinkable.filter(|(_, flood)| spare || flood.is_unexamined()).filter_map(
            |(_, flood)| {
                let samples = self.samples.iter().filter(|(seed, _)| flood.has(*seed));
                let laws = laws::of(flood, &samples.collect::<Vec<_>>());
                Some((flood.most_unusual(&laws)?, flood))
            },
        );
        let ((_, seed), flood) = offers.max_by(|((a, _), _), ((b, _), _)| a.total_cmp(b))?;
        flood.take(seed);
        Some(seed)
    }

    /// Notes that a seed is being examined, so that it is not offered.
    pub fn take(&mut self, seed: Seed) {
        self.floods.values_mut().for_each(|flood| flood.take(seed));
    }

    /// Records what examining a seed found. The seed must have been added.
    pub fn add_sample(&mut self, seed: Seed, sample: Sample) {
        self.take(seed);
        self.samples.push((seed, sample));
    }

    /// Records that a seed could not be examined, so that another of its class may be.
    pub fn give_up(&mut self, seed: Seed) {
        self.floods.values_mut().for_each(|flood| flood.give_up(seed));
    }

    /// The findings as they now stand, the largest first. `seeds_checked` includes passes.
    pub fn findings(&self, seeds_checked: u64) -> Vec<Finding> {
        let clusters = cluster(&self.samples, &self.floods, seeds_checked);
        let mut homes = BTreeMap::new();
        let mut findings = Vec::new();
        for (home, members) in clusters.into_iter().enumerate() {
            let housed =
                |(index, breaks): &(usize, Laws)| (self.samples[*index].0, (home, breaks.clone()));
            homes.extend(members.iter().map(housed));
            let members = members.iter().map(|(index, _)| &self.samples[*index]);
            let cause = cluster::common_cause(members.clone().map(|(_, sample)| sample));
            let (seed, sample) = members
                .min_by_key(|(seed, sample)| (!sample.minimal, sample.plan.faults.len(), *seed))
                .expect("no cluster is empty");
            findings.push(unnamed(Class::of(&sample.failure), cause, *seed, Some(sample.clone())));
        }
        for (class, flood) in &self.floods {
            let mut homeless = Vec::new();
            let causes: Vec<_> = findings.iter().map(|finding| &finding.cause).collect();
            for (seed, home) in flood.assign(&homes, &causes) {
                home.map_or(&mut homeless, |home| &mut findings[home].seeds).push(seed);
            }
            if let Some(&example) = homeless.first() {
                let cause = Cause { classes: [class.clone()].into(), ..Cause::default() };
                let finding = unnamed(class.clone(), cause, example, None);
                findings.push(Finding { seeds: homeless, ..finding });
            }
        }
        // Names come from the lowest seeds, so the order in which samples arrived does not matter.
        findings.sort_by_cached_key(|finding| finding.seeds.iter().min().copied());
        let with_first_class = |finding: Finding| {
            let first = finding.seeds.iter().min();
            let flood = self.floods.iter().find(|(_, it)| first.is_some_and(|&seed| it.has(seed)));
            (flood.map_or(&finding.class, |(class, _)| class).clone(), finding)
        };
        let findings = findings.into_iter().map(with_first_class).collect();
        let mut findings = naming::name(findings, &self.known);
        findings.iter_mut().for_each(|finding| finding.seeds.sort_unstable());
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.seeds.len()));
        findings
    }
}

fn unnamed(class: Class, cause: Cause, example_seed: Seed, sample: Option<Sample>) -> Finding {
    let id = FindingId(String::new());
    Finding { id, known: false, class, cause, seeds: Vec::new(), example_seed, sample }
}
