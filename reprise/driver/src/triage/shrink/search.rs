//! The shrinker's state: the smallest failing plan so far, its budget, and ways to try candidates.

use super::runaway::is_runaway;
use super::same_bug::{SameBugTest, Strictness};
use crate::runner::Run;
use crate::triage::failed_run::FailedRun;
use crate::triage::parallel::{Batch, RunMode, run_until};
use crate::triage::vary::reroll;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Catalog, FailureKind, FaultEffect, Plan, Span};
use std::collections::{HashMap, HashSet};
use std::mem::{replace, take};
use std::ops::Range;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// The work that a shrink may do, in runs of the whole original plan. Work is counted in events,
/// not in time, so that every machine stops at the same place.
const BUDGET_RUNS: u64 = 1_000;
/// A plan that is short to begin with, as a guided search's are, still deserves a thorough shrink.
const WHOLE_RUN_EVENTS_MIN: u64 = 100_000;
/// An event of executables costs about fifty times what a handler's does.
const WHOLE_RUN_EVENTS_MIN_OF_EXECUTABLES: u64 = 25_000;
/// What a run costs apart from its events, as a share of a whole run.
const OVERHEAD_SHARE: u64 = 100;
/// How much later than the best plan's a candidate's failure may come, and still be noticed.
const CALM_MARGIN: Span = Span::secs(3);
/// On cores that a hunt could use, no run is made with less than this chance of being needed.
const CHANCE_MIN: f64 = 0.3;
const RETRIES_MAX: u64 = 16;
const NEAR_MISSES_MAX: usize = 32;

/// Whether a candidate that passes is tried again with other luck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Luck {
    Same,
    /// As often as one whole run pays for.
    Retry,
}

pub(super) struct Search<'a> {
    oracle: &'a dyn Oracle,
    plan: Plan,
    run: Run,
    same_bug: SameBugTest,
    limits: RunMode,
    /// Whether a check may notice the failure only after as much of the calm as the best plan's run had.
    needs_calm: bool,
    /// The earlier best plans and their runs, while limits are tight. Only the first is proven.
    unproven: Vec<(Plan, Run)>,
    /// Whether each rejected plan failed in some other way.
    rejected: HashMap<u64, bool>,
    /// Runs that were made before they were asked for.
    foreseen: HashMap<u64, Option<Run>>,
    /// The cheapest rejected plans that broke the same property, each with its run's events.
    near_misses: Vec<(u64, Plan)>,
    /// The events in a whole run of the original plan, which is the unit of work.
    whole_run: u64,
    work: u64,
    /// The most work that the caller allows, whatever the plan's length.
    pub work_max: u64,
    pub runs: usize,
    pub cpu: Duration,
    pub serial: (usize, Duration),
}

impl<'a> Search<'a> {
    pub fn start(oracle: &'a dyn Oracle, plan: &Plan) -> Result<Search<'a>, TriageError> {
        let run = oracle.run(plan)?;
        let failed_run = FailedRun::of(&run).ok_or(TriageError::Passes)?;
        if failed_run.failure.kind == FailureKind::Nondeterminism {
            return Err(TriageError::Nondeterministic);
        }
        let length = (plan.calm_at + plan.calm_for).as_micros();
        let share = (length / run.simulated.as_micros().max(1)).clamp(1, OVERHEAD_SHARE);
        let least_whole_run = match oracle.catalog().host_names.is_empty() {
            true => WHOLE_RUN_EVENTS_MIN,
            false => WHOLE_RUN_EVENTS_MIN_OF_EXECUTABLES,
        };
        Ok(Search {
            oracle,
            needs_calm: true,
            plan: plan.clone(),
            same_bug: SameBugTest::by_failure_type(plan, failed_run),
            limits: if is_runaway(&failed_run.failure_type()) {
                RunMode::Tight
            } else {
                RunMode::Once
            },
            unproven: Vec::new(),
            rejected: HashMap::new(),
            near_misses: Vec::new(),
            whole_run: (run.events * share).max(least_whole_run),
            work: 0,
            work_max: u64::MAX,
            runs: 1,
            cpu: run.cpu,
            serial: (1, run.cpu),
            foreseen: HashMap::new(),
            run,
        })
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn catalog(&self) -> &'a Catalog {
        self.oracle.catalog()
    }

    pub fn failed_run(&self) -> FailedRun<'_> {
        FailedRun::of(&self.run).expect("only failing runs are kept")
    }

    /// The latest time at which the best plan can have done its harm.
    pub fn onset(&self) -> Span {
        self.failed_run().onset(&self.plan)
    }

    /// What one of the best plan's faults did, if the run did not crash.
    pub fn effect(&self, fault: usize) -> Option<&FaultEffect> {
        self.failed_run().effects().get(fault)
    }

    /// The work done so far, in whole runs.
    pub fn spent(&self) -> u64 {
        self.work / self.whole_run
    }

    /// The work done so far, in events.
    pub fn work(&self) -> u64 {
        self.work
    }

    /// What even the shortest run counts for.
    pub fn least_work(&self) -> u64 {
        self.whole_run / OVERHEAD_SHARE
    }

    pub fn is_out_of_budget(&self) -> bool {
        self.spent() >= BUDGET_RUNS || self.work >= self.work_max
    }

    /// From now on, a failure must hit the key probes of the present one.
    pub fn fix_key_probes(&mut self) {
        self.same_bug.fix_key_probes();
    }

    /// A copy of the best plan, edited.
    pub fn edited(&self, edit: impl FnOnce(&mut Plan)) -> Plan {
        let mut plan = self.plan.clone();
        edit(&mut plan);
        plan
    }

    /// Keeps an edit if the failure survives it.
    pub fn try_edit(
        &mut self,
        luck: Luck,
        edit: impl FnOnce(&mut Plan),
    ) -> Result<bool, TriageError> {
        Ok(self.try_each(luck, vec![self.edited(edit)])?.is_some())
    }

    /// Keeps the first candidate that still fails, and says which it was. Once the budget is
    /// spent, none does.
    pub fn try_each(
        &mut self,
        luck: Luck,
        candidates: Vec<Plan>,
    ) -> Result<Option<usize>, TriageError> {
        if self.is_out_of_budget() {
            return Ok(None);
        }
        let mut attempts = Vec::new();
        for (index, plan) in candidates.into_iter().enumerate() {
            if plan != self.plan {
                let retries = if luck == Luck::Retry { self.retries(&plan) } else { 0 };
                let others: Vec<_> = (0..retries).map(|number| retry(&plan, number)).collect();
                attempts.extend([plan].into_iter().chain(others).map(|plan| (index, plan)));
            }
        }
        let mut seen = HashSet::new();
        attempts.retain(|(_, plan)| {
            let print = fingerprint(plan);
            !self.rejected.contains_key(&print) && seen.insert(print)
        });
        let (indexes, plans): (Vec<_>, Vec<_>) = attempts.into_iter().unzip();
        let Some(calm_for) = plans.first().and_then(|plan| self.enough_calm(plan)) else {
            return Ok(self.keep_first(plans, Strictness::Strict)?.map(|attempt| indexes[attempt]));
        };
        // Most candidates pass, and most of a short run is its calm. So they are screened with
        // the calm cut short. That proves nothing, and only a whole run is ever kept.
        let shortened: Vec<_> =
            plans.iter().map(|plan| Plan { calm_for, ..plan.clone() }).collect();
        let mut start = 0;
        while let Some((found, _)) = self.first_alike(&shortened[start..], Strictness::Strict)? {
            start += found + 1;
            if self.keep_first(vec![plans[start - 1].clone()], Strictness::Strict)?.is_some() {
                return Ok(Some(indexes[start - 1]));
            }
        }
        self.rejected.extend(plans.iter().map(|plan| (fingerprint(plan), false)));
        Ok(None)
    }

    /// A history is judged when its run ends, though it may be wrong long before. This finds out whether a
    /// run that ends soon after its failure shows that as well.
    pub fn try_without_calm(&mut self) -> Result<(), TriageError> {
        let with_calm = self.enough_calm(&self.plan);
        self.needs_calm = false;
        let shortened = self.screened(self.plan.clone());
        if with_calm.is_none() && shortened != self.plan {
            self.needs_calm = self.first_alike(&[shortened], Strictness::Strict)?.is_none();
        } else {
            self.needs_calm = true;
        }
        Ok(())
    }

    /// The part of the calm in which this failure can be expected, if leaving out the rest would
    /// save much on a plan.
    fn enough_calm(&self, plan: &Plan) -> Option<Span> {
        let noticed = if self.needs_calm { self.run.simulated } else { self.failed_run().at() };
        let enough = noticed.saturating_sub(self.plan.calm_at) * 2 + CALM_MARGIN;
        (plan.calm_at - plan.starts_at + enough * 2 < plan.calm_for * 2)
            .then_some(enough)
            .filter(|&enough| enough < plan.calm_for)
    }

    /// Keeps the first plan that still fails, whatever the budget, and says which it was.
    pub fn keep_first(
        &mut self,
        mut plans: Vec<Plan>,
        strictness: Strictness,
    ) -> Result<Option<usize>, TriageError> {
        let Some((index, run)) = self.first_alike(&plans, strictness)? else { return Ok(None) };
        let former =
            (replace(&mut self.plan, plans.swap_remove(index)), replace(&mut self.run, run));
        if self.limits == RunMode::Tight {
            self.unproven.push(former);
        }
        let failed_run = FailedRun::of(&self.run).expect("it was accepted as a failure");
        self.same_bug.follow(&self.plan, failed_run);
        Ok(Some(index))
    }

    /// Returns to the real limits, and to a recent plan that fails under those, or else the first.
    pub fn prove(&mut self) -> Result<(), TriageError> {
        self.limits = RunMode::Once;
        self.foreseen.clear();
        let mut former = take(&mut self.unproven).into_iter();
        let Some((first, run)) = former.next() else { return Ok(()) };
        let mut plans: Vec<_> = former.map(|(plan, _)| plan).collect();
        plans.push(replace(&mut self.plan, first));
        self.run = run;
        self.same_bug
            .follow(&self.plan, FailedRun::of(&self.run).expect("only failing runs are kept"));
        self.rejected.clear();
        for back in (0..).map(|power| 1 << power).take_while(|&back| back <= plans.len()) {
            if self
                .keep_first(vec![plans[plans.len() - back].clone()], Strictness::Lenient)?
                .is_some()
            {
                break;
            }
        }
        Ok(())
    }

    fn first_alike(
        &mut self,
        plans: &[Plan],
        strictness: Strictness,
    ) -> Result<Option<(usize, Run)>, TriageError> {
        let (same_bug, limits) = (self.same_bug.clone(), self.limits);
        let alike = |index: usize, run: &Run| {
            FailedRun::of(run)
                .is_some_and(|it| same_bug.accepts(&plans[index], it, strictness, limits))
        };
        for (index, run) in self.run_until(plans, alike)?.into_iter().enumerate() {
            let Some(run) = run else { continue };
            self.runs += 1;
            self.work += self.cost(&run);
            if alike(index, &run) {
                return Ok(Some((index, run)));
            }
            self.rejected.insert(fingerprint(&plans[index]), run.failure.is_some());
            if run.failure.is_some_and(|it| it.property == self.failed_run().failure.property) {
                self.near_misses.push((run.events, plans[index].clone()));
                let faults = self.plan.faults.len();
                self.near_misses.retain(|(_, plan)| plan.faults.len() < faults);
                self.near_misses.sort_by_key(|&(events, _)| events);
                self.near_misses.truncate(NEAR_MISSES_MAX);
            }
        }
        Ok(None)
    }

    /// Rejected plans with fewer faults that broke the same property, as with another symptom.
    pub fn near_misses(&self) -> impl ExactSizeIterator<Item = &Plan> {
        self.near_misses.iter().map(|(_, plan)| plan)
    }

    /// Whether a plan was rejected although it failed, because it failed differently.
    pub fn fails_otherwise(&self, plan: &Plan) -> bool {
        self.rejected.get(&fingerprint(plan)) == Some(&true)
    }

    /// Goes once through the things that `count` counts, trying to remove `size` at a time.
    pub fn sweep(
        &mut self,
        luck: Luck,
        size: usize,
        count: impl Fn(&Plan) -> usize,
        remove: impl Fn(&mut Plan, Range<usize>),
    ) -> Result<(), TriageError> {
        let mut start = 0;
        loop {
            let end = count(&self.plan);
            let without =
                |from: usize| self.edited(|plan| remove(plan, from..end.min(from + size)));
            let candidates = (start..end).step_by(size).map(without).collect();
            match self.try_each(luck, candidates)? {
                Some(index) => start += index * size,
                None => return Ok(()),
            }
        }
    }

    /// Whether a candidate can be judged without a new run.
    pub fn knows(&self, candidate: &Plan) -> bool {
        *candidate == self.plan
            || self.is_out_of_budget()
            || self.rejected.contains_key(&fingerprint(candidate))
            || self.foreseen.contains_key(&fingerprint(&self.screened(candidate.clone())))
    }

    /// Whether to run a candidate beside so many others, if it has this chance of being needed.
    pub fn is_worth_running(&self, others: usize, chance: f64) -> bool {
        others < self.oracle.jobs() && (self.oracle.has_jobs_to_itself() || chance >= CHANCE_MIN)
    }

    /// Runs candidates that may soon be tried. That changes nothing but how long trying them takes.
    pub fn run_ahead(&mut self, candidates: Vec<Plan>) -> Result<(), TriageError> {
        let mut seen = HashSet::new();
        let unknown =
            candidates.into_iter().filter(|it| !self.knows(it)).map(|it| self.screened(it));
        let plans = Vec::from_iter(unknown.filter(|it| seen.insert(fingerprint(it))));
        let runs = self.run_until(&plans, |_, _| false)?;
        self.foreseen.extend(plans.iter().map(fingerprint).zip(runs));
        Ok(())
    }

    /// A candidate as it is first run.
    fn screened(&self, plan: Plan) -> Plan {
        Plan { calm_for: self.enough_calm(&plan).unwrap_or(plan.calm_for), ..plan }
    }

    fn run_until(
        &mut self,
        plans: &[Plan],
        wanted: impl Fn(usize, &Run) -> bool + Sync,
    ) -> Result<Vec<Option<Run>>, TriageError> {
        if let [plan] = plans
            && let Some(run) = self.foreseen.remove(&fingerprint(plan))
        {
            return Ok(vec![run]);
        }
        let Batch { runs, cpu, serial } = run_until(self.oracle, plans, self.limits, wanted)?;
        self.cpu += cpu;
        self.serial = (self.serial.0 + serial.0, self.serial.1 + serial.1);
        Ok(runs)
    }

    fn cost(&self, run: &Run) -> u64 {
        // A hang must be waited out.
        let hung = run.failure.as_ref().is_some_and(|it| it.kind == FailureKind::Hang);
        match run.failure.as_ref().is_some_and(|failure| !failure.kind.is_bug()) {
            // A check that gives up has first spent all that it may.
            true => crate::triage::compare::cost(run),
            false => run.events + if hung { self.whole_run } else { self.least_work() },
        }
    }

    /// The number of retries that a whole run pays for, guessing a plan's cost from its length.
    fn retries(&self, plan: &Plan) -> u64 {
        let length = |plan: &Plan| u128::from((plan.calm_at - plan.starts_at).as_micros()) + 1;
        let events = u128::from(self.run.events) * length(plan) / length(&self.plan);
        (self.whole_run / (events as u64 + self.least_work())).min(RETRIES_MAX)
    }
}

/// Another try at a plan. Booting a moment earlier keeps the luck of the faults, and changes only
/// the state in which they find the system, such as which node leads.
pub(super) fn retry(plan: &Plan, number: u64) -> Plan {
    let earlier = Span::millis(7) * (number + 1);
    if number % 3 == 2 || plan.starts_at < earlier {
        reroll(plan, number)
    } else {
        Plan { starts_at: plan.starts_at - earlier, ..plan.clone() }
    }
}

fn fingerprint(plan: &Plan) -> u64 {
    xxh3_64(format!("{plan:?}").as_bytes())
}

/// The round numbers 1, 2, 5, 10, 20, 50 and so on that lie in `range`.
pub(super) fn round_numbers(range: Range<u64>) -> Vec<u64> {
    let powers = (0..18).map(|exponent| 10u64.pow(exponent));
    powers.flat_map(|power| [power, 2 * power, 5 * power]).filter(|it| range.contains(it)).collect()
}

/// The round lengths of time in `range`.
pub(super) fn round_spans(range: Range<Span>) -> Vec<Span> {
    let numbers = round_numbers(range.start.as_micros()..range.end.as_micros());
    numbers.into_iter().map(Span::micros).collect()
}
