//! Compares the failures of a hunt's rounds with the base, and records what comes of that.

use crate::ignored::shrunk_example;
use crate::jobs::{Jobs, interrupted};
use crate::show::{headline, note};
use crate::triage::Triage;
use anyhow::{Context as _, Result};
use reprise_campaign::{
    Batch, CampaignId, Finding, IgnoredFinding, Label, Profile, Report, State, plain_type,
};
use reprise_driver::runner::{Build, Input, Runner};
use reprise_driver::triage::{
    Allowance, Attribution, BugOrigin, Change, FailureType, FindingId, KnownBug,
};
use reprise_farm::Loan;
use reprise_plan::{FailureKind, Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most failures with one symptom that are run on the base.
const FAILURES_MAX: usize = 1_024;

pub struct Judge<'a> {
    state: &'a State,
    base: &'a Build,
    head: &'a Build,
    jobs: Jobs,
    loan: Option<Arc<Loan>>,
    /// A finding is judged once, though later rounds may list it again.
    judged: BTreeMap<FindingId, Attribution>,
}

impl<'a> Judge<'a> {
    pub fn new(
        state: &'a State,
        [base, head]: [&'a Build; 2],
        jobs: Jobs,
        loan: Option<Arc<Loan>>,
    ) -> Judge<'a> {
        Judge { state, base, head, jobs, loan, judged: BTreeMap::new() }
    }

    /// Gives each of a round's findings its origin. Returns those that the next round is to ignore.
    ///
    /// Once the search `is_spent`, a failure that the base repeats is neither shrunk nor studied. The few
    /// more that can have its symptom are cheaper to run on the base.
    pub fn attribute_findings(
        &mut self,
        report: &Report,
        is_spent: bool,
    ) -> Result<Vec<IgnoredFinding>> {
        let (round, mut inherited) = (report.campaign.id, Vec::new());
        let mut findings = self.findings_of(round)?;
        for (finding, _) in &mut findings {
            finding.attribution = self.judged.get(&finding.id).copied();
            if finding.attribution.is_some() {
                continue;
            }
            let declared = report.campaign.goal.declaration(&finding.id);
            let attribution = self.compare(round, finding.id.to_string(), |change| {
                let mut of_base = change.base.catalog().known_bugs.iter();
                if declared.is_some_and(|own| of_base.any(|it| it.name == own.name)) {
                    return Ok(Attribution::without_variations(BugOrigin::Inherited));
                }
                let by_symptom =
                    IgnoredFinding::by_symptom(finding.id.clone(), finding.failure_type.clone());
                if is_spent && change.is_repeated(&finding.plan, &finding.failure)? {
                    inherited.extend((!finding.ignored).then_some(by_symptom));
                    return Ok(Attribution::without_variations(BugOrigin::Inherited));
                }
                if !finding.shrunk
                    && let Some(shrunk) = shrunk_example(change.head, finding)?
                {
                    *finding = self.replayed(finding.clone().shown_by(shrunk))?;
                }
                let attribution = change.attribute(&finding.example())?;
                // A round that does not stop at its first finding is the last.
                if attribution.origin == BugOrigin::Inherited
                    && !finding.ignored
                    && report.campaign.goal.first
                {
                    let bug = KnownBug::learn(change.head, &finding.example())?;
                    inherited.push(IgnoredFinding { bug, ..by_symptom });
                }
                Ok(attribution)
            })?;
            finding.attribution = Some(attribution);
            self.judged.insert(finding.id.clone(), attribution);
            announce(finding, attribution);
        }
        findings.sort_by_key(|(finding, _)| !finding.counts());
        self.state.replace_findings(round, &findings)?;
        Ok(inherited)
    }

    /// Looks among the failures that were put down to the base's bugs, and makes a finding of each
    /// new bug there.
    pub fn look_for_new_bugs(&self, rounds: &[CampaignId]) -> Result<()> {
        let mut inherited = BTreeMap::new();
        for &round in rounds {
            for stored in self.state.findings(round)? {
                if stored.finding.is_inherited() && stored.finding.failure.kind.is_bug() {
                    inherited.entry(stored.finding.failure_type.clone()).or_insert(stored.finding);
                }
            }
        }
        let last = *rounds.last().expect("there is a round");
        for (failure_type, old) in inherited {
            let (places, plans): (Vec<_>, Vec<_>) =
                self.failures(rounds, &failure_type)?.into_iter().unzip();
            let search = |change: Change<'_>| Ok(change.find_new_bug(&failure_type, &plans)?);
            let found = self.compare(last, format!("the failures of {}", old.id), search)?;
            let Some((index, shrunk, attribution)) = found else { continue };
            let (round, seed) = places[index];
            let mut new = Finding {
                id: self.unused_name(&failure_type)?,
                aliases: Vec::new(),
                label: Label::New,
                ignored: false,
                set_apart: Some(format!("unlike {}, its plan passes on the base", old.id)),
                attribution: Some(attribution),
                sample: vec![seed],
                shrunk: failure_type.kind != FailureKind::Nondeterminism,
                example_seed: seed,
                example_hash: None,
                ..self.replayed(old.shown_by(shrunk))?
            };
            announce(&new, attribution);
            let (mut findings, mut own) = (self.findings_of(round)?, Vec::new());
            for (finding, seeds) in &mut findings {
                own.extend(seeds.extract_if(.., |it| *it == seed));
                finding.seeds = seeds.len() as u64;
            }
            new.seeds = own.len() as u64;
            findings.insert(0, (new, own));
            self.state.replace_findings(round, &findings)?;
        }
        Ok(())
    }

    /// The plans of the failures with a symptom that do not count against the change. Those of earlier
    /// hunts come first, and then the unusual ones.
    fn failures(
        &self,
        rounds: &[CampaignId],
        failure_type: &FailureType,
    ) -> Result<Vec<((CampaignId, Seed), Plan)>> {
        let (mut failures, mut seeds) = (Vec::new(), Vec::new());
        for &round in rounds.iter().rev() {
            let findings = self.findings_of(round)?;
            let is_counted = |recorded: FailureType| {
                findings.iter().any(|(it, _)| it.counts() && it.recorded_type() == recorded)
            };
            for it in self.state.rechecks(round)?.into_iter().flat_map(|it| it.remaining) {
                if plain_type(&it.failure) == *failure_type
                    && !is_counted(FailureType::of(&it.failure))
                {
                    failures.push(((round, it.seed), it.plan));
                }
            }
            for (finding, own) in &findings {
                if finding.failure_type == *failure_type && !finding.counts() {
                    let rank = |seed| finding.sample.iter().position(|it| *it == seed);
                    seeds.extend(own.iter().map(|&it| (rank(it).unwrap_or(usize::MAX), round, it)));
                }
            }
            let totals = self.state.totals(round)?;
            seeds.extend(
                totals.also_showing(failure_type).1.iter().map(|&it| (usize::MAX, round, it)),
            );
        }
        seeds.sort_by_key(|&(rank, ..)| rank);
        let (mut runner, mut seen) = (Runner::new(self.head), BTreeSet::new());
        for (_, round, seed) in seeds.into_iter().filter(|it| seen.insert(it.2)).take(FAILURES_MAX)
        {
            let plan = match self.state.is_short_run(round, seed)? {
                true => self.state.guided_plan(seed)?.map(|(_, plan)| plan),
                false => {
                    let profile = self.state.campaign(round)?.goal.profile;
                    Some(runner.expand(seed, Profile::text(&profile))?)
                }
            };
            failures.extend(plan.map(|plan| ((round, seed), plan)));
        }
        for (_, plan) in &mut failures {
            plan.report.stop_ignoring(&failure_type.property, &failure_type.symptom);
        }
        Ok(failures)
    }

    /// Makes runs on both builds, at a round's expense but outside its budget.
    fn compare<T>(
        &self,
        round: CampaignId,
        what: String,
        work: impl FnOnce(Change<'_>) -> Result<T>,
    ) -> Result<T> {
        let (what, allowance) =
            (format!("{what} with the base"), Allowance::new(None, interrupted()?));
        let triage = Triage::begin("Comparing", what.clone(), self.jobs, allowance);
        let triage = triage.borrowing(self.loan.clone());
        let (base, head) = (triage.oracle(self.base)?, triage.oracle(self.head)?);
        let result = work(Change { base: &base, head: &head });
        let (mut cost, (_, cpu)) = (Batch::default(), triage.used());
        (cost.tally.totals.cpu, cost.tally.totals.recheck_cpu) = (cpu, cpu);
        self.state.record(round, &cost)?;
        result.with_context(|| format!("cannot compare {what}"))
    }

    fn findings_of(&self, round: CampaignId) -> Result<Vec<(Finding, Vec<Seed>)>> {
        let findings = self.state.findings(round)?.into_iter().map(|stored| stored.finding);
        findings.map(|it| Ok((it.clone(), self.state.seeds_of(round, &it.id)?))).collect()
    }

    /// The finding, after the second run that every finding's plan gets.
    fn replayed(&self, mut finding: Finding) -> Result<Finding> {
        let mut runner = Runner::new(self.head);
        let run = runner.check(&Input::Plan(&finding.plan))?;
        runner.record(&mut finding.plan, &run);
        Ok(Finding { replayed: run.replayed, ..finding })
    }

    fn unused_name(&self, failure_type: &FailureType) -> Result<FindingId> {
        let taken = self.state.latest_findings()?;
        let mut names = FindingId::candidates(failure_type, self.head.id());
        let name = names.find(|name| !taken.iter().any(|it| it.finding.is_called(name)));
        Ok(name.expect("names do not run out"))
    }
}

fn announce(finding: &Finding, attribution: Attribution) {
    let (origin, what) = (attribution.origin, headline(&finding.failure));
    note(format_args!("{:>12} {} ({what}) is {origin}: {attribution}", "Compared", finding.id));
}
