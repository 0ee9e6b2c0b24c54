//! Keeps a campaign's findings in step with its results.

use crate::{Batch, Campaign, Error, Example, Finding, Label, Profile, State};
use reprise_plan::{Plan, Seed};
use reprise_runner::{Build, Runner};
use reprise_triage::{Class, Groups};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// Something worth telling at once.
#[derive(Clone, Debug)]
pub enum News {
    /// A seed is the first to fail in its way.
    Failing(Box<Example>),
    /// A seed could not be shrunk, for this reason.
    CannotShrink(Seed, String),
}

/// Triage's groups, with what it takes to write them to the record.
pub(crate) struct Grouping {
    groups: Groups,
    examples: BTreeMap<Class, Example>,
    /// The plans of examples, kept so that the build is asked for each only once.
    plans: BTreeMap<Seed, Plan>,
    /// The seeds whose shrunk plans have replayed.
    replayed: BTreeSet<Seed>,
    samples: u32,
    findings: usize,
    changed: bool,
}

impl Grouping {
    /// Picks up from whatever is on record.
    pub fn load(state: &State, campaign: &Campaign) -> Result<Grouping, Error> {
        let mut grouping = Grouping {
            groups: Groups::new(state.known(campaign.id)?),
            examples: BTreeMap::new(),
            plans: BTreeMap::new(),
            replayed: BTreeSet::new(),
            samples: 0,
            findings: 0,
            changed: false,
        };
        grouping.add(state.failures(campaign.id)?);
        Ok(grouping)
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

    /// How many findings were last published.
    pub fn findings(&self) -> usize {
        self.findings
    }

    /// Writes the findings as they now stand to the record, unless nothing has changed.
    pub fn publish(
        &mut self,
        state: &State,
        campaign: &Campaign,
        build: &Build,
    ) -> Result<(), Error> {
        if !std::mem::take(&mut self.changed) {
            return Ok(());
        }
        let mut runner = Runner::new(build);
        let mut findings = Vec::new();
        for group in self.groups.findings(state.totals(campaign.id)?.seeds_checked) {
            findings.push(self.finding(group, &mut runner, &campaign.goal.profile)?);
        }
        findings.sort_by_key(|(finding, _)| !finding.shrunk);
        self.findings = findings.len();
        state.replace_findings(campaign.id, &findings)
    }

    fn finding(
        &mut self,
        group: reprise_triage::Finding,
        runner: &mut Runner,
        profile: &Option<Profile>,
    ) -> Result<(Finding, Vec<Seed>), Error> {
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
                    Entry::Vacant(vacant) => {
                        vacant.insert(runner.expand(example.seed, Profile::text(profile))?)
                    }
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
