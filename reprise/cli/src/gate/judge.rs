//! Compares the failures of a hunt's rounds with the base, and records what comes of that.

use super::excuses::{Worth, worth_of_ignored};
use crate::ignored::shrunk_example;
use crate::jobs::{Jobs, interrupted};
use crate::show::{headline, note};
use crate::triage::Triage;
use anyhow::{Context as _, Result};
use reprise_campaign::{
    Batch, CampaignId, Finding, Goal, IgnoredFinding, Label, Profile, Report, State,
    keep_comparisons, plain_type,
};
use reprise_driver::runner::{Build, Input, Runner};
use reprise_driver::triage::{
    Allowance, Attribution, BugOrigin, Change, FailureType, FindingId, KnownBug, ShrunkFailure,
};
use reprise_farm::Loan;
use reprise_plan::{FailureKind, Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The CPU time for learning what an inherited bug looks like. Its failures are compared in any case.
const STUDY_MAX: Duration = Duration::from_secs(30);

/// A change passes only if at most one run in so many has no verdict.
const RUNS_PER_UNSUPPORTED_MIN: u64 = 50;

/// A failure's round and seed, and its plan if a recheck has recorded that.
type Excused = (CampaignId, Seed, Option<Plan>);

pub struct Judge<'a> {
    state: &'a State,
    base: &'a Build,
    head: &'a Build,
    /// The user's goal, which ignores nothing that the rounds have found.
    wanted: &'a Goal,
    jobs: Jobs,
    loan: Option<Arc<Loan>>,
    /// A finding is judged once, though later rounds may list it again.
    judged: BTreeMap<FindingId, Attribution>,
    /// The same for the bugs that `wanted` ignores.
    ignored: BTreeMap<FindingId, Worth>,
    /// If the user has named no base, the CPU time for each comparison. It then reports only what it proves.
    unasked_cpu_max: Option<Duration>,
}

impl<'a> Judge<'a> {
    pub fn new(
        state: &'a State,
        [base, head]: [&'a Build; 2],
        wanted: &'a Goal,
        jobs: Jobs,
        loan: Option<Arc<Loan>>,
    ) -> Judge<'a> {
        Judge {
            state,
            base,
            head,
            wanted,
            jobs,
            loan,
            judged: BTreeMap::new(),
            ignored: BTreeMap::new(),
            unasked_cpu_max: None,
        }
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
        // A round that does not stop at its first finding is the last.
        let has_next_round = report.campaign.goal.first;
        let mut findings = self.findings_of(round)?;
        for (finding, _) in &mut findings {
            finding.attribution = self.judged.get(&finding.id).copied();
            if finding.attribution.is_some() || !self.is_compared(&finding.failure_type) {
                continue;
            }
            if finding.ignored {
                let origins = self.origins_of_ignored(round, &finding.failure_type)?;
                let origins = origins.into_values().filter_map(Worth::attribution);
                finding.attribution = origins.min_by_key(|it| it.origin == BugOrigin::Inherited);
                finding.attribution.inspect(|&it| announce(finding, it));
                self.judged.extend(finding.attribution.map(|it| (finding.id.clone(), it)));
                continue;
            }
            let by_symptom =
                IgnoredFinding::by_symptom(finding.id.clone(), finding.failure_type.clone());
            let mut is_repeated = false;
            let attribution = self.compare(round, finding.id.to_string(), None, |change| {
                is_repeated = is_spent && change.is_repeated(&finding.plan, &finding.failure)?;
                if is_repeated {
                    return Ok(Attribution::without_variations(BugOrigin::Inherited));
                }
                if !finding.shrunk
                    && let Some(shrunk) = shrunk_example(change.head, finding)?
                {
                    *finding = self.replayed(finding.clone().shown_by(shrunk))?;
                }
                Ok(change.attribute(&finding.example())?)
            })?;
            if is_repeated {
                inherited.push(by_symptom);
            } else if attribution.origin == BugOrigin::Inherited && has_next_round {
                let bug =
                    self.compare(round, finding.id.to_string(), Some(STUDY_MAX), |change| {
                        Ok(KnownBug::learn_while_allowed(change.head, &finding.example())?)
                    })?;
                inherited.push(IgnoredFinding { bug, ..by_symptom });
            }
            finding.attribution = Some(attribution);
            self.judged.insert(finding.id.clone(), attribution);
            announce(finding, attribution);
        }
        findings.sort_by_key(|(finding, _)| !finding.counts());
        self.state.replace_findings(round, &findings)?;
        Ok(inherited)
    }

    /// Calls the runs that have no verdict inherited, if they are few and each is the base's doing.
    pub fn attribute_unsupported_runs(&self, rounds: &[CampaignId]) -> Result<()> {
        // Seeds and short runs are counted apart, since short runs are many and seldom hard to check.
        let (mut runs, mut lacking, mut unsupported) = ([0; 2], [0; 2], Vec::new());
        for &round in rounds {
            let totals = self.state.totals(round)?;
            runs = [runs[0] + totals.seeds_checked, runs[1] + totals.guided.runs];
            for (finding, seeds) in self.findings_of(round)?.into_iter().filter(|it| it.0.counts())
            {
                if finding.failure.kind.is_bug() || seeds.is_empty() {
                    return Ok(());
                }
                for seed in seeds {
                    lacking[usize::from(self.state.is_short_run(round, seed)?)] += 1;
                    unsupported.push((round, seed, finding.failure_type.clone()));
                }
            }
        }
        if lacking.into_iter().zip(runs).any(|(it, runs)| runs / RUNS_PER_UNSUPPORTED_MIN < it) {
            return Ok(());
        }
        let mut runner = Runner::new(self.head);
        for (round, seed, lack) in &unsupported {
            let Some(plan) = self.plan_of(*round, *seed, &mut runner)? else { return Ok(()) };
            let ask = |change: Change<'_>| Ok(change.base_lacks_verdict_too(&plan, lack)?);
            match self.compare(*round, format!("run {seed}"), None, ask) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                // The run may have had no verdict because it cannot be made at all.
                Err(error) => {
                    note(format_args!("note: {error:#}"));
                    return Ok(());
                }
            }
        }
        for round in BTreeSet::from_iter(unsupported.iter().map(|it| it.0)) {
            let mut findings = self.findings_of(round)?;
            for (finding, _) in findings.iter_mut().filter(|it| it.0.counts()) {
                let inherited = Attribution::without_variations(BugOrigin::Inherited);
                finding.attribution = Some(inherited);
                announce(finding, inherited);
            }
            self.state.replace_findings(round, &findings)?;
        }
        Ok(())
    }

    /// A run with no verdict is judged last, and the profile leaves out symptoms whatever causes them.
    fn is_compared(&self, failure_type: &FailureType) -> bool {
        failure_type.kind.is_bug() && !self.wanted.profile_ignores(failure_type)
    }

    /// The origin of each bug with this symptom that the user's goal ignores.
    fn origins_of_ignored(
        &mut self,
        round: CampaignId,
        failure_type: &FailureType,
    ) -> Result<BTreeMap<FindingId, Worth>> {
        let (mut origins, wanted) = (BTreeMap::new(), self.wanted);
        for IgnoredFinding { id, .. } in
            wanted.ignore.iter().filter(|it| it.failure_type == *failure_type)
        {
            if !self.ignored.contains_key(id) {
                let work = |change: Change<'_>| {
                    worth_of_ignored(self.state, wanted, id, (change, self.base.id()))
                };
                let origin = self.compare(round, id.to_string(), None, work)?;
                if origin == Worth::Accepted {
                    note(format_args!(
                        "{:>12} {id} is not the base's, but is ignored as asked",
                        "Compared"
                    ));
                }
                self.ignored.insert(id.clone(), origin);
            }
            origins.insert(id.clone(), self.ignored[id]);
        }
        Ok(origins)
    }

    /// Looks among the failures that were put down to the base's bugs, and makes a finding of each
    /// new bug there. Some are in no finding, since only a recheck had them, or they came second in a run.
    pub fn look_for_new_bugs(&mut self, rounds: &[CampaignId]) -> Result<()> {
        let mut excused = BTreeMap::<FailureType, BTreeSet<FindingId>>::new();
        for IgnoredFinding { id, failure_type, .. } in &self.wanted.ignore {
            excused.entry(failure_type.clone()).or_default().insert(id.clone());
        }
        let mut blamed = BTreeSet::new();
        for &round in rounds {
            for finding in self.state.findings(round)?.into_iter().map(|it| it.finding) {
                if finding.is_inherited() {
                    excused.entry(finding.failure_type).or_default().insert(finding.id);
                } else if finding.counts() && !finding.told_apart_from().is_empty() {
                    blamed.insert(finding.failure_type);
                }
            }
        }
        // A bug that an earlier hunt found in this way would only get a second name.
        excused.retain(|it, _| self.is_compared(it) && !blamed.contains(it));
        for (failure_type, ids) in excused {
            self.look_for_new_bug(rounds, failure_type, Vec::from_iter(ids))?;
        }
        Ok(())
    }

    /// The same for a hunt with no base of the user's. This base has shown the `old` ones of the ignored
    /// findings with a symptom. The others are newer, and are accepted.
    pub fn look_for_later_twin(
        mut self,
        hunt: CampaignId,
        (failure_type, old): (&FailureType, Vec<FindingId>),
        cpu_max: Duration,
    ) -> Result<()> {
        for IgnoredFinding { id, .. } in &self.wanted.ignore {
            let worth = if old.contains(id) { Worth::BeyondBase } else { Worth::Accepted };
            self.ignored.insert(id.clone(), worth);
        }
        self.unasked_cpu_max = Some(cpu_max);
        self.look_for_new_bug(&[hunt], failure_type.clone(), old)
    }

    /// The same for one symptom, whose failures were put down to the `old` findings.
    fn look_for_new_bug(
        &mut self,
        rounds: &[CampaignId],
        failure_type: FailureType,
        mut old: Vec<FindingId>,
    ) -> Result<()> {
        let last = *rounds.last().expect("there is a round");
        let failures = self.failures(rounds, &failure_type)?;
        if failures.is_empty() {
            return Ok(());
        }
        let origins = self.origins_of_ignored(last, &failure_type)?;
        let is_accepted = |id: &FindingId| origins.get(id) == Some(&Worth::Accepted);
        old.retain(|id| !is_accepted(id));
        let Some(first) = old.first() else { return Ok(()) };
        let mut runner = Runner::new(self.head);
        let (catalog, mut places, mut error) = (runner.catalog()?, Vec::new(), None);
        let mut plan_of = |(round, seed, plan): Excused| -> Result<Option<Plan>> {
            let plan = if plan.is_some() { plan } else { self.plan_of(round, seed, &mut runner)? };
            let Some(mut plan) = plan else { return Ok(None) };
            plan.report.stop_ignoring(&failure_type.property, &failure_type.symptom);
            let (build, failure) = ((&mut runner, &catalog), (&plan, &failure_type));
            if self.wanted.is_put_down_to(is_accepted, build, failure)? {
                return Ok(None);
            }
            places.push((round, seed));
            Ok(Some(plan))
        };
        // There may be too many to hold at once.
        let plans =
            failures.into_iter().map_while(|it| plan_of(it).map_err(|it| error = Some(it)).ok());
        let plans = plans.flatten();
        let is_beyond_base = origins.values().any(|it| *it == Worth::BeyondBase);
        let search = |change: Change<'_>| match change.find_new_bug(&failure_type, plans)? {
            Some((.., attribution))
                if self.unasked_cpu_max.is_some()
                    && (attribution.origin != BugOrigin::Introduced
                        || attribution.variations == 0) =>
            {
                note(format_args!("warning: {first} may hide another bug: {attribution}"));
                Ok(None)
            }
            Some((index, new, attribution)) if attribution.variations > 0 || !is_beyond_base => {
                Ok(Some((index, change.count_variations(new)?, attribution)))
            }
            _ => Ok(None),
        };
        let found =
            self.compare(last, format!("the failures of {first}"), self.unasked_cpu_max, search)?;
        error.map_or(Ok(()), Err)?;
        let Some((index, shrunk, attribution)) = found else { return Ok(()) };
        let ShrunkFailure { plan, failure, variations, faults_before, minimal } = shrunk;
        let (round, example_seed) = places[index];
        let new = self.replayed(Finding {
            id: self.unused_name(&failure_type)?,
            aliases: Vec::new(),
            label: Label::New,
            ignored: false,
            set_apart: Some(Finding::unlike_on_base(&old)),
            attribution: Some(attribution),
            shrunk: failure_type.kind != FailureKind::Nondeterminism,
            failure_type,
            seeds: 0,
            sample: Vec::new(),
            example_seed,
            example_hash: None,
            plan,
            failure,
            replayed: false,
            faults_before,
            minimal,
            variations,
        })?;
        announce(&new, attribution);
        let mut findings = self.findings_of(round)?;
        keep_comparisons(&[new], &mut findings);
        Ok(self.state.replace_findings(round, &findings)?)
    }

    /// The failures with a symptom that do not count against the change. Those of earlier
    /// hunts come first, and then the unusual ones.
    fn failures(&self, rounds: &[CampaignId], failure_type: &FailureType) -> Result<Vec<Excused>> {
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
                    failures.push((round, it.seed, Some(it.plan)));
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
        let mut seen = BTreeSet::new();
        seeds.retain(|it| seen.insert(it.2));
        failures.extend(seeds.into_iter().map(|(_, round, seed)| (round, seed, None)));
        Ok(failures)
    }

    fn plan_of(&self, round: CampaignId, seed: Seed, runner: &mut Runner) -> Result<Option<Plan>> {
        if self.state.is_short_run(round, seed)? {
            return Ok(self.state.guided_plan(seed)?.map(|(_, plan)| plan));
        }
        let profile = self.state.campaign(round)?.goal.profile;
        Ok(Some(runner.expand(seed, Profile::text(&profile))?))
    }

    /// Makes runs on both builds, at a round's expense but outside its budget.
    fn compare<T>(
        &self,
        round: CampaignId,
        what: String,
        cpu_max: Option<Duration>,
        work: impl FnOnce(Change<'_>) -> Result<T>,
    ) -> Result<T> {
        let (what, allowance) =
            (format!("{what} with the base"), Allowance::new(cpu_max, interrupted()?));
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
