//! Takes a campaign's failures to a base, symptom by symptom, and records what comes of that in its findings.

use super::case::{Case, Failing, Failures, plan_of};
use super::known::{earlier_receipts, known_bugs};
use super::names::name_on_base;
use crate::ignored::shrunk_example;
use crate::jobs::interrupted;
use crate::show::{headline, note};
use anyhow::Result;
use reprise_campaign::guided::failure_id;
use reprise_campaign::{Campaign, Finding, Label, Report, State, keep_comparisons, plain_type};
use reprise_driver::runner::{Build, Input, Runner};
use reprise_driver::triage::{
    Attribution, BugOrigin, Change, Doubt, FailureType, FindingId, Judgement, RunMode, TriageError,
    Unexcused, Witness,
};
use reprise_plan::{FailureKind, Plan, Seed};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;

/// A change passes only if at most one run in so many has no verdict.
const RUNS_PER_UNSUPPORTED_MIN: u64 = 50;
/// So many plans are held at once.
const PLANS_MAX: usize = 256;

pub struct Judge<'a> {
    state: &'a State,
    report: &'a Report,
    campaign: &'a Campaign,
    change: Change<'a>,
    base: &'a Build,
    head: &'a Build,
    findings: Vec<(Finding, Vec<Seed>)>,
}

/// Whether any run of a campaign has shown this symptom.
pub fn has_failures(report: &Report, failure_type: &FailureType) -> bool {
    let mut rechecked = report.rechecks.iter().flat_map(|recheck| &recheck.remaining);
    report.findings.iter().any(|stored| stored.finding.failure_type == *failure_type)
        || rechecked.any(|remaining| plain_type(&remaining.failure) == *failure_type)
        || report.totals.also_showing(failure_type).0 > 0
}

impl<'a> Judge<'a> {
    pub fn new(
        state: &'a State,
        report: &'a Report,
        change: Change<'a>,
        [base, head]: [&'a Build; 2],
    ) -> Result<Judge<'a>> {
        let campaign = &report.campaign;
        let mut findings = Vec::new();
        for stored in state.findings(campaign.id)? {
            let seeds = state.seeds_of(campaign.id, &stored.finding.id)?;
            findings.push((stored.finding, seeds));
        }
        Ok(Judge { state, report, campaign, change, base, head, findings })
    }

    /// Judges these symptoms, or else all. Those that the base was not known to have come first, since they
    /// are the likeliest to count, and may hide others.
    pub fn judge(mut self, only: Option<&BTreeSet<FailureType>>) -> Result<()> {
        let goal = &self.campaign.goal;
        let mut waiting = self.failures();
        let are_lacks_inherited = match only {
            None => self
                .add_bugs_brought_back(&mut waiting)
                .and_then(|()| self.study_runs_with_no_verdict(&mut waiting)),
            Some(_) => Ok(false),
        };
        let are_lacks_inherited = within_budget(are_lacks_inherited)? == Some(true);
        waiting.retain(|symptom, _| {
            self.is_compared(symptom) && only.is_none_or(|only| only.contains(symptom))
        });
        for (finding, _) in &mut self.findings {
            // An earlier comparison was of fewer failures.
            finding.attribution.take_if(|_| waiting.contains_key(&finding.failure_type));
        }
        let mut is_over = false;
        while let Some(are_passed) = waiting.keys().map(|symptom| goal.ignores(symptom)).min() {
            let (wave, later) = take(&mut waiting)
                .into_iter()
                .partition(|(symptom, _)| goal.ignores(symptom) == are_passed);
            waiting = later;
            self.judge_wave(wave, &mut is_over, &mut waiting)?;
        }
        if are_lacks_inherited {
            self.inherit_runs_with_no_verdict();
        }
        let is_blamed = |finding: &Finding| {
            finding.attribution.as_ref().is_some_and(|found| found.doubt != Some(Doubt::Unfinished))
        };
        self.findings.sort_by_key(|(finding, _)| (!finding.counts(), !is_blamed(finding)));
        Ok(self.state.replace_findings(self.campaign.id, &self.findings)?)
    }

    /// A run with no verdict is judged last, and the profile leaves out symptoms whatever causes them.
    fn is_compared(&self, symptom: &FailureType) -> bool {
        symptom.kind.is_bug() && !self.campaign.goal.profile_ignores(symptom)
    }

    /// Every failure on record, by its symptom. Those of earlier hunts come first, and then the unusual ones.
    /// Some are in no finding, since only a recheck had them, or they came second in a run.
    fn failures(&self) -> Failures {
        let mut failures = BTreeMap::<_, Vec<Failing>>::new();
        for remaining in self.report.rechecks.iter().flat_map(|recheck| &recheck.remaining) {
            let of_symptom = failures.entry(plain_type(&remaining.failure)).or_default();
            of_symptom.push((remaining.seed, Some(remaining.plan.clone())));
            let others = remaining.plans.iter().filter(|(_, plan)| *plan != remaining.plan);
            of_symptom.extend(others.map(|(seed, plan)| (*seed, Some(plan.clone()))));
            of_symptom.extend(remaining.stored.iter().map(|&id| (id, None)));
        }
        for (finding, seeds) in &self.findings {
            let others = seeds.iter().filter(|seed| !finding.sample.contains(seed));
            let seeds = finding.sample.iter().chain(others).map(|&seed| (seed, None));
            failures.entry(finding.failure_type.clone()).or_default().extend(seeds);
        }
        for symptom in self.campaign.goal.passed_symptoms() {
            let seeds = self.report.totals.also_showing(symptom).1.iter().map(|&seed| (seed, None));
            failures.entry(symptom.clone()).or_default().extend(seeds);
        }
        failures.retain(|_, failures| !failures.is_empty());
        failures
    }

    /// A gate does not run an inherited finding's failures again while the base has its symptom. But the base may
    /// have lost one of several bugs with that symptom, and the change may bring that one back.
    fn add_bugs_brought_back(&self, failures: &mut Failures) -> Result<()> {
        let goal = &self.campaign.goal;
        let symptoms =
            BTreeSet::from_iter(goal.gate.symptoms.iter().chain(failures.keys()).cloned());
        for symptom in symptoms.into_iter().filter(|symptom| self.is_compared(symptom)) {
            let receipts = earlier_receipts(self.state, goal, &symptom)?;
            for plan in self.change.brought_back(&symptom, &receipts)? {
                failures.entry(symptom.clone()).or_default().push((failure_id(&plan), Some(plan)));
            }
        }
        Ok(())
    }

    /// Says whether the runs that have no verdict are few, and the base's doing. The bugs that they show are
    /// added to the `failures`: a violation that a run has gone past, or one under other luck.
    fn study_runs_with_no_verdict(&self, failures: &mut Failures) -> Result<bool> {
        let mut runner = Runner::new(self.head);
        // Seeds and short runs are counted apart, since short runs are many and seldom hard to check.
        let totals = &self.report.totals;
        let mut allowed = [totals.seeds_checked, totals.guided.runs]
            .map(|runs| (runs / RUNS_PER_UNSUPPORTED_MIN) as i64);
        let mut are_inherited = true;
        for (finding, seeds) in self.findings.iter().filter(|(finding, _)| lacks_verdict(finding)) {
            let (mut lacking, mut plans) = (Vec::new(), Vec::new());
            for part in seeds.chunks(PLANS_MAX) {
                let of_part = part.iter().map(|&seed| self.plan_of(&(seed, None), &mut runner));
                let of_part = of_part.collect::<Result<Vec<_>>>()?;
                let first = self.first_violations(&of_part)?;
                for ((&seed, plan), first) in part.iter().zip(of_part).zip(first) {
                    // Such a run has that violation's receipt, and like any that is cut short it checks nothing.
                    if let Some(symptom) = first {
                        failures.entry(symptom).or_default().push((seed, None));
                        continue;
                    }
                    allowed[usize::from(self.state.is_short_run(self.campaign.id, seed)?)] -= 1;
                    are_inherited &= allowed.iter().all(|&left| left >= 0);
                    if are_inherited {
                        lacking.push(seed);
                        plans.push(plan);
                    }
                }
            }
            are_inherited &= !seeds.is_empty();
            if are_inherited && !plans.is_empty() {
                let lucks = self.change.try_other_lucks(&plans, &finding.failure_type)?;
                are_inherited = lucks.is_as_on_base;
                for (place, symptom, plan) in lucks.failures {
                    failures.entry(symptom).or_default().push((lacking[place], Some(plan)));
                }
            }
        }
        Ok(are_inherited)
    }

    /// For each plan, the first violation that its run has gone past. Each run now ends there.
    fn first_violations(&self, plans: &[Plan]) -> Result<Vec<Option<FailureType>>> {
        let ending = |plan: &Plan| self.campaign.goal.ending_at_first_violation(plan.clone());
        let Some(plans) = plans.iter().map(ending).collect::<Option<Vec<_>>>() else {
            return Ok(vec![None; plans.len()]);
        };
        let runs = self.change.head.run_batch(&plans, RunMode::Once, &|_, _| false)?.runs;
        let first = runs.into_iter().map(|run| Some(FailureType::of(&run?.failure?)));
        Ok(first.map(|first| first.filter(|symptom| self.is_compared(symptom))).collect())
    }

    /// Judges some symptoms side by side, unless the comparison `is_over`. What their failures have hidden is added
    /// to those `waiting`.
    fn judge_wave(
        &mut self,
        wave: Failures,
        is_over: &mut bool,
        waiting: &mut Failures,
    ) -> Result<()> {
        let stops_at_first = self.campaign.goal.gate.stops_at_first;
        let mut unfinished = BTreeSet::from_iter(wave.keys());
        let mut cases = Vec::new();
        for (symptom, failures) in &wave {
            if *is_over {
                break;
            }
            let Some(has_look_alike) = within_budget(self.judge_look_alike(symptom))? else {
                break;
            };
            *is_over = has_look_alike && stops_at_first;
            match within_budget(self.case(symptom, failures, has_look_alike))? {
                Some(Some(case)) => cases.push(case),
                Some(None) => _ = unfinished.remove(symptom),
                None => break,
            }
        }
        let (directory, campaign, head) = (self.state.directory(), self.campaign, self.head);
        let judged = self.change.side_by_side(
            &cases,
            |change, case| case.judge(change, (&State::open(directory)?, campaign, head)),
            |judged| judged.as_ref().map_or(true, |it| stops_at_first && it.unexcused.is_some()),
        );
        for (case, judgement) in cases.iter().zip(judged) {
            let settled = judgement.and_then(|judgement| self.settle(case, judgement, waiting));
            let Some(has_passed) = within_budget(settled)? else { continue };
            unfinished.remove(case.symptom);
            *is_over |= !has_passed && stops_at_first;
        }
        for symptom in unfinished {
            self.record(symptom, &wave[symptom][0], Attribution::undecided(Doubt::Unfinished))?;
        }
        Ok(())
    }

    /// What is known of a symptom, unless its failures need no receipts from this base.
    fn case<'b>(
        &self,
        symptom: &'b FailureType,
        failures: &'b [Failing],
        has_look_alike: bool,
    ) -> Result<Option<Case<'b>>> {
        let goal = &self.campaign.goal;
        let mut ignored = goal.ignore.iter().filter(|ignored| ignored.matches(symptom));
        // Only the look-alike has brought this base in.
        if goal.base.is_none() && ignored.all(|ignored| ignored.first_build.is_none()) {
            return Ok(None);
        }
        let known = known_bugs(self.state, goal, symptom, self.change, [self.base, self.head])?;
        // A symptom comes up again whenever it is found behind another.
        let own =
            self.place_of(symptom).and_then(|place| self.findings[place].0.attribution.clone());
        let mut earlier = own.map_or_else(Vec::new, |found| found.receipts);
        earlier.extend(earlier_receipts(self.state, goal, symptom)?);
        Ok(Some(Case { symptom, failures, has_look_alike, known, earlier }))
    }

    /// Records a judgement, and says whether all its failures have receipts.
    fn settle(
        &mut self,
        case: &Case<'_>,
        judgement: Judgement,
        waiting: &mut Failures,
    ) -> Result<bool> {
        let goal = &self.campaign.goal;
        let Case { symptom, failures, has_look_alike, .. } = *case;
        let Judgement { receipts, unexcused } = judgement;
        let has_receipts = !receipts.is_empty();
        // Without a base of the user's, a failure keeps the receipt of the ignored finding.
        if has_receipts && goal.base.is_some() {
            let inherited = Attribution::without_variations(BugOrigin::Inherited);
            self.record(symptom, &failures[0], Attribution { receipts, ..inherited })?;
        }
        if let Some(unexcused) = unexcused {
            let failing = &failures[unexcused.place];
            let is_apart = has_receipts || !case.known.is_empty();
            // It would only get a second name.
            if !has_look_alike {
                self.blame(symptom, failing, unexcused, is_apart)?;
            }
            return Ok(false);
        }
        let mut rechecked = self.report.rechecks.iter().flat_map(|recheck| &recheck.remaining);
        if rechecked.any(|runs| runs.lacks_plans() && plain_type(&runs.failure) == *symptom) {
            self.record(symptom, &failures[0], Attribution::undecided(Doubt::NotKept))?;
            return Ok(false);
        }
        let mut runner = Runner::new(self.head);
        let can_pass = matches!(symptom.kind, FailureKind::Violation | FailureKind::Nondeterminism);
        for part in failures.chunks(PLANS_MAX).filter(|_| can_pass && !goal.ignores(symptom)) {
            let plans = part.iter().map(|failing| self.plan_of(failing, &mut runner));
            let plans = plans.collect::<Result<Vec<_>>>()?;
            // A plan that goes past this symptom has come from here, and hides nothing more.
            let is_new = |plan: &Plan| !plan.report.ignores(&symptom.property, &symptom.symptom);
            let (seeds, plans): (Vec<_>, Vec<_>) = part
                .iter()
                .map(|(seed, _)| *seed)
                .zip(plans)
                .filter(|(_, plan)| is_new(plan))
                .unzip();
            for (seed, (plan, behind)) in
                seeds.into_iter().zip(self.change.symptoms_behind(symptom, &plans)?)
            {
                for later in behind.into_iter().filter(|later| self.is_compared(later)) {
                    waiting.entry(later).or_default().push((seed, Some(plan.clone())));
                }
            }
        }
        Ok(!has_look_alike)
    }

    /// Judges afresh a finding that an earlier comparison has told from an old bug with its symptom. Says
    /// whether there is one that still counts.
    fn judge_look_alike(&mut self, symptom: &FailureType) -> Result<bool> {
        let is_one =
            |finding: &Finding| finding.failure_type == *symptom && finding.set_apart.is_some();
        let Some(place) = self.findings.iter().position(|(finding, _)| is_one(finding)) else {
            return Ok(false);
        };
        let mut finding = self.findings[place].0.clone();
        if !finding.shrunk
            && let Some(shrunk) = shrunk_example(self.change.head, &finding)?
        {
            finding = self.replayed(finding.shown_by(shrunk))?;
        }
        finding.attribution = Some(self.completed(self.change.attribute(&finding.example())?));
        announce(&finding);
        let counts = finding.counts();
        self.findings[place].0 = finding;
        Ok(counts)
    }

    /// Gives an origin to the finding that has a symptom's failures. One that counts keeps the origin that it has.
    fn record(
        &mut self,
        symptom: &FailureType,
        example: &Failing,
        attribution: Attribution,
    ) -> Result<()> {
        let mut attribution = self.completed(attribution);
        let place = match self.place_of(symptom) {
            Some(place) => place,
            None => {
                self.findings.push((self.new_finding(symptom, example)?, Vec::new()));
                self.findings.len() - 1
            }
        };
        let finding = &mut self.findings[place].0;
        match finding.attribution.take() {
            Some(earlier) if earlier.origin != BugOrigin::Inherited => attribution = earlier,
            Some(earlier) => attribution.receipts.extend(earlier.receipts),
            None => {}
        }
        finding.attribution = Some(attribution);
        if self.campaign.goal.base.is_some()
            && let Some(name) = name_on_base((self.state, self.report), self.base.id(), finding)?
            && self.findings.iter().all(|(other, _)| !other.is_called(&name))
        {
            self.findings[place].0.recognise_as(name);
        }
        announce(&self.findings[place].0);
        Ok(())
    }

    /// Makes a failure with no receipt count: as a finding of its own if it `is_apart` from others with its
    /// symptom, and otherwise as the example of theirs.
    fn blame(
        &mut self,
        symptom: &FailureType,
        failing: &Failing,
        Unexcused { shrunk, mut attribution, .. }: Unexcused,
        is_apart: bool,
    ) -> Result<()> {
        let Some(shrunk) = shrunk else { return self.record(symptom, failing, attribution) };
        // One bug has many symptoms, and an edit may let it reach a rare one with fewer faults.
        let mut of_base = self.campaign.goal.gate.symptoms.iter();
        if attribution.origin == BugOrigin::Introduced
            && !shrunk.plan.faults.is_empty()
            && of_base.any(|old| old.property == symptom.property)
        {
            attribution.origin = BugOrigin::Undecided;
            attribution.doubt = Some(Doubt::BaseFailsToo);
        }
        let place = self.place_of(symptom).filter(|_| !is_apart);
        let mut finding = match place {
            Some(place) => self.findings[place].0.clone(),
            None => self.new_finding(symptom, failing)?,
        };
        if is_apart {
            let ignored =
                self.campaign.goal.ignore.iter().filter(|ignored| ignored.matches(symptom));
            let mut old = BTreeSet::from_iter(ignored.map(|ignored| ignored.id.clone()));
            old.extend(self.place_of(symptom).map(|place| self.findings[place].0.id.clone()));
            finding.id = self.unused_name(symptom)?;
            finding.label = Label::New;
            finding.ignored = false;
            finding.set_apart = Some(Finding::unlike_on_base(&Vec::from_iter(old)));
        }
        finding = self.replayed(Finding {
            shrunk: symptom.kind != FailureKind::Nondeterminism,
            example_seed: failing.0,
            example_hash: finding.example_hash.filter(|_| finding.example_seed == failing.0),
            attribution: Some(self.completed(attribution)),
            ..finding.shown_by(shrunk)
        })?;
        announce(&finding);
        match place {
            Some(place) => self.findings[place].0 = finding,
            None => keep_comparisons(&[finding], &mut self.findings),
        }
        Ok(())
    }

    /// An earlier build that the user has not named may lack a bug only because that was far rarer.
    fn completed(&self, mut attribution: Attribution) -> Attribution {
        if self.campaign.goal.base.is_none() && attribution.origin == BugOrigin::Introduced {
            attribution.origin = BugOrigin::Undecided;
            attribution.doubt = Some(Doubt::NoBase);
        }
        Attribution { base: Some(self.base.id().clone()), ..attribution }
    }

    /// Calls them inherited, unless a bug counts, which may be their cause.
    fn inherit_runs_with_no_verdict(&mut self) {
        if self.findings.iter().any(|(finding, _)| finding.counts() && !lacks_verdict(finding)) {
            return;
        }
        let inherited = self.completed(Attribution::without_variations(BugOrigin::Inherited));
        for (finding, _) in self.findings.iter_mut().filter(|(finding, _)| finding.counts()) {
            finding.attribution = Some(inherited.clone());
            announce(finding);
        }
    }

    fn place_of(&self, symptom: &FailureType) -> Option<usize> {
        self.findings.iter().position(|(finding, _)| finding.recorded_type() == *symptom)
    }

    fn plan_of(&self, failing: &Failing, runner: &mut Runner) -> Result<Plan> {
        plan_of(self.state, self.campaign, failing, runner)
    }

    /// A finding for a failure that none has as its own.
    fn new_finding(&self, symptom: &FailureType, failing: &Failing) -> Result<Finding> {
        let mut runner = Runner::new(self.head);
        let plan = self.plan_of(failing, &mut runner)?;
        let witness = Witness::find(&plan, symptom, |plan| runner.check(&Input::Plan(plan)))?;
        let mut rechecked = self.report.rechecks.iter().flat_map(|recheck| &recheck.remaining);
        let on_record = rechecked.find(|remaining| remaining.plan == plan);
        let (plan, failure) = match (&witness, on_record, self.place_of(symptom)) {
            (Some(witness), ..) => (witness.plan.clone(), witness.failure().clone()),
            (_, Some(remaining), _) => (plan, remaining.failure.clone()),
            (.., Some(place)) => (plan, self.findings[place].0.failure.clone()),
            _ => anyhow::bail!("seed {} no longer shows {symptom}", failing.0),
        };
        let ignored = self.campaign.goal.ignore.iter().find(|ignored| ignored.matches(symptom));
        let reproduced = self
            .report
            .rechecks
            .iter()
            .find(|recheck| recheck.reproduced_as.as_ref() == Some(symptom));
        let known_as = ignored.map(|ignored| &ignored.id).or(reproduced.map(|recheck| &recheck.id));
        Ok(Finding {
            id: known_as.cloned().map_or_else(|| self.unused_name(symptom), Ok)?,
            aliases: Vec::new(),
            label: if known_as.is_some() { Label::Known } else { Label::New },
            ignored: ignored.is_some(),
            set_apart: None,
            attribution: None,
            failure_type: symptom.clone(),
            seeds: 0,
            sample: Vec::new(),
            example_seed: failing.0,
            example_hash: None,
            faults_before: plan.faults.len(),
            plan,
            failure,
            replayed: witness.is_some_and(|witness| witness.run.replayed),
            shrunk: false,
            minimal: false,
            variations: Default::default(),
        })
    }

    /// The finding, after the second run that every finding's plan gets.
    fn replayed(&self, mut finding: Finding) -> Result<Finding> {
        let mut runner = Runner::new(self.head);
        let run = runner.check(&Input::Plan(&finding.plan))?;
        runner.record(&mut finding.plan, &run);
        Ok(Finding { replayed: run.replayed, ..finding })
    }

    fn unused_name(&self, symptom: &FailureType) -> Result<FindingId> {
        let stored = self.state.latest_findings()?;
        let own = self.findings.iter().map(|(finding, _)| finding);
        let taken = stored.iter().map(|stored| &stored.finding).chain(own);
        let mut names = FindingId::candidates(symptom, self.head.id());
        let name = names.find(|name| !taken.clone().any(|finding| finding.is_called(name)));
        Ok(name.expect("names do not run out"))
    }
}

fn lacks_verdict(finding: &Finding) -> bool {
    !finding.failure.kind.is_bug() && finding.counts()
}

/// A result, unless the budget was spent before it.
fn within_budget<T>(result: Result<T>) -> Result<Option<T>> {
    let is_stopped =
        |error: &anyhow::Error| matches!(error.downcast_ref(), Some(TriageError::Stopped));
    match result {
        Err(error) if is_stopped(&error) && !interrupted()?.load(Relaxed) => Ok(None),
        result => result.map(Some),
    }
}

fn announce(finding: &Finding) {
    let Some(attribution) = &finding.attribution else { return };
    let (origin, what) = (attribution.origin, headline(&finding.failure));
    note(format_args!("{:>12} {} ({what}) is {origin}: {attribution}", "Compared", finding.id));
}
