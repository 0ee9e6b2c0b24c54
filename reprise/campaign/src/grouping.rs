//! Keeps a campaign's findings in step with its results.

use crate::{Batch, Example, Finding, Label};
use reprise_plan::{Plan, Seed};
use reprise_triage::{Cause, Class, FindingId, Groups};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The share of CPU time up to which unusual seeds are shrunk, beyond the first of each class.
const SPARE_SHARE: f64 = 0.15;

/// Something worth telling at once.
#[derive(Clone, Debug)]
pub enum News {
    /// A seed is the first to fail in its way.
    Failing(Box<Example>),
    /// A seed could not be shrunk, for this reason.
    CannotShrink(Seed, String),
    /// The corpus could not be saved, for this reason.
    CorpusNotSaved(String),
}

/// Triage's groups, with what it takes to make [`Finding`]s of them. It touches neither a record
/// nor a build, and so serves a local hunt and a farm alike.
pub struct Grouping {
    groups: Groups,
    examples: BTreeMap<Class, Example>,
    /// The plans of examples, kept so that the build is asked for each only once.
    plans: BTreeMap<Seed, Plan>,
    /// The seeds whose shrunk plans have replayed.
    replayed: BTreeSet<Seed>,
    samples: u32,
    changed: bool,
}

impl Grouping {
    /// No seeds yet. `known` are the findings of earlier campaigns, which keep their names.
    pub fn new(known: Vec<(FindingId, Cause)>) -> Grouping {
        Grouping {
            groups: Groups::new(known),
            examples: BTreeMap::new(),
            plans: BTreeMap::new(),
            replayed: BTreeSet::new(),
            samples: 0,
            changed: false,
        }
    }

    /// Takes in a batch that has been recorded.
    pub fn add(&mut self, batch: Batch) -> Vec<News> {
        self.changed |= !batch.failures.is_empty() || !batch.examinations.is_empty();
        let mut news = Vec::new();
        for (class, example) in batch.examples {
            if let Entry::Vacant(vacant) = self.examples.entry(class) {
                news.push(News::Failing(Box::new(vacant.insert(example).clone())));
            }
        }
        for (seed, signature) in batch.failures {
            self.groups.add(seed, signature);
        }
        for examination in batch.examinations {
            let seed = examination.seed;
            self.replayed.extend(examination.replayed.then_some(seed));
            match examination.sample {
                Ok(sample) => {
                    self.samples += 1;
                    self.groups.add_sample(seed, sample);
                }
                Err(why) => {
                    self.groups.take(seed);
                    self.groups.give_up(seed);
                    news.push(News::CannotShrink(seed, why));
                }
            }
        }
        news
    }

    /// See [`Groups::next_to_shrink`].
    pub fn next_to_shrink(&mut self, spare: bool) -> Option<Seed> {
        self.groups.next_to_shrink(spare)
    }

    /// How many seeds have been shrunk.
    pub fn samples(&self) -> u32 {
        self.samples
    }

    /// Notes that a seed is being shrunk already.
    pub fn take(&mut self, seed: Seed) {
        self.groups.take(seed);
    }

    /// Whether a campaign that has spent `cpu`, and `shrink_cpu` of that on shrinking, can afford
    /// another unusual seed beside those `under_way`.
    pub fn can_spare(&self, cpu: Duration, shrink_cpu: Duration, under_way: usize) -> bool {
        (shrink_cpu.checked_div(self.samples))
            .is_some_and(|each| shrink_cpu + each * (under_way as u32) < cpu.mul_f64(SPARE_SHARE))
    }

    /// Whether anything that bears on the findings has come since they were last asked for.
    pub fn has_changed(&self) -> bool {
        self.changed
    }

    /// The findings as they now stand, each with its seeds, the most important first. `plan_of`
    /// is asked for the plans of examples.
    pub fn findings<E>(
        &mut self,
        seeds_checked: u64,
        mut plan_of: impl FnMut(Seed) -> Result<Plan, E>,
    ) -> Result<Vec<(Finding, Vec<Seed>)>, E> {
        self.changed = false;
        let mut findings = Vec::new();
        for group in self.groups.findings(seeds_checked) {
            findings.push(self.finding(group, &mut plan_of)?);
        }
        findings.sort_by_key(|(finding, _)| !finding.shrunk);
        Ok(findings)
    }

    fn finding<E>(
        &mut self,
        group: reprise_triage::Finding,
        plan_of: impl FnOnce(Seed) -> Result<Plan, E>,
    ) -> Result<(Finding, Vec<Seed>), E> {
        let shrunk = group.sample.is_some();
        let (example, faults_before, plan) = match group.sample {
            Some(sample) => {
                let seed = group.example_seed;
                let replayed = self.replayed.contains(&seed);
                let example = Example { seed, failure: sample.failure, replayed };
                (example, sample.faults_before, sample.plan)
            }
            None => {
                let example = self.examples[&group.class].clone();
                let plan = match self.plans.entry(example.seed) {
                    Entry::Occupied(kept) => kept.into_mut(),
                    Entry::Vacant(vacant) => vacant.insert(plan_of(example.seed)?),
                };
                (example, plan.faults.len(), plan.clone())
            }
        };
        let finding = Finding {
            id: group.id,
            label: if group.known { Label::Known } else { Label::New },
            seeds: group.seeds.len() as u64,
            example_seed: example.seed,
            plan,
            failure: example.failure,
            replayed: example.replayed,
            faults_before,
            shrunk,
            cause: group.cause,
        };
        Ok((finding, group.seeds))
    }
}
