//! The guided search on one core: short runs, their second runs, and what they add to the corpus.

use super::corpus::{Change, Corpus, Entry, EntryId};
use super::schedule::{Schedule, Source};
use crate::{Batch, Goal, Mode, Profile};
use fastrand::Rng;
use reprise_driver::runner::{
    BuildId, Input, Run, RunError, Runner, SPIN, SearchProcess, StepEnd, StepResult,
    unrepeated_in_search,
};
use reprise_driver::triage::{FailureType, KnownBug, Witness};
use reprise_plan::{
    Actor, Catalog, Failure, FailureKind, GuidedRun, HandlerInfo, NodeId, Plan, RunPoint,
    SearchStep, Seed, Span, TraceHash,
};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// In a mixed hunt, short runs get this many times the CPU time of reference seeds, which find far
/// fewer bugs for their cost. See journal/spending-by-yield.md.
const GUIDED_PER_REFERENCE: f64 = 10.0;
/// In a hunt with no reference seeds, a seed stands for this many short runs.
const STEPS_PER_SEED: u32 = 200;
/// One step in so many may be the second run of a candidate for the corpus. Early in a search most
/// runs are candidates, and a second run finds nothing but nondeterminism, so the rest wait.
const STEPS_PER_CONFIRMATION: u64 = 32;
/// One in so many of the short runs that neither fail nor enter the corpus is run twice.
const PASSES_PER_SAMPLE: u64 = 100;
/// A searcher remembers this many entries for a farm to share. A local hunt never asks for them.
const UNSHARED_MAX: usize = 512;
/// So many processes in a row may end before they begin a run.
const FALSE_STARTS_MAX: u32 = 8;

/// What the searchers of one hunt have in common.
#[derive(Debug)]
pub struct Shared {
    /// The corpus.
    pub corpus: Corpus,
    /// The short runs that are on record as failing, by their [IDs](failure_id).
    pub recorded: HashSet<Seed>,
    failures: BTreeMap<FailureType, u64>,
    checked_per_failure_type: u64,
}

impl Shared {
    /// An empty corpus for a hunt on `build`, and no failures.
    ///
    /// A common bug can fail short runs by the thousand. Beyond `checked_per_failure_type` failures
    /// of one type, the `n`th is checked in a fresh process with a chance of that number over `n`.
    /// The rest get an ordinary second run.
    pub fn new(build: &BuildId, checked_per_failure_type: u64) -> Shared {
        let (recorded, failures) = Default::default();
        Shared { corpus: Corpus::new(build), recorded, failures, checked_per_failure_type }
    }
}

/// The number under which a failing short run is recorded beside failing seeds. It is the plan's
/// hash, with the top bit set to keep it apart from the seeds that a hunt picks by itself.
pub fn failure_id(plan: &Plan) -> Seed {
    let json = serde_json::to_vec(plan).expect("a plan is plain data");
    Seed(xxhash_rust::xxh3::xxh3_64(&json) | 1 << 63)
}

/// Whether a number could be a [`failure_id`]. A user may name such a seed too.
pub fn may_be_failure_id(seed: Seed) -> bool {
    seed.0 >> 63 == 1
}

/// Drives one search process at a time, and replaces it when it dies.
#[derive(Debug)]
pub struct Searcher {
    shared: Arc<Mutex<Shared>>,
    catalog: Catalog,
    goal: Goal,
    /// Any plan under its profile, for what it reports.
    reference_plan: Option<Plan>,
    /// By the profile's variant.
    whole_calms: BTreeMap<String, Span>,
    mode: Mode,
    rng: Rng,
    process: Option<(SearchProcess, Schedule)>,
    /// How much more the search may do before the next seed: CPU seconds if mixed, and otherwise
    /// steps.
    credit: f64,
    /// The seconds that it was given before any seed had earned them.
    advance: f64,
    steps: u64,
    false_starts: u32,
    /// The JSON of the plan that the latest step was about. It is empty if none began.
    latest_plan: Vec<u8>,
    /// The entries that this searcher has confirmed or run on a new build, for a farm to share.
    unshared: VecDeque<Arc<Entry>>,
}

impl Searcher {
    /// A searcher whose choices follow from `seed` and the corpus.
    pub fn new(shared: Arc<Mutex<Shared>>, catalog: Catalog, goal: &Goal, seed: Seed) -> Searcher {
        Searcher {
            shared,
            catalog,
            goal: goal.clone(),
            reference_plan: None,
            whole_calms: BTreeMap::new(),
            mode: goal.mode,
            rng: Rng::with_seed(seed.0),
            process: None,
            credit: 0.0,
            advance: 0.0,
            steps: 0,
            false_starts: 0,
            latest_plan: Vec::new(),
            unshared: VecDeque::new(),
        }
    }

    /// Credits the search with the short runs that follow one seed, whose reference runs took
    /// `cpu`.
    pub fn add_credit(&mut self, cpu: Duration) {
        self.credit = match self.mode {
            Mode::Blind => 0.0,
            Mode::Guided => STEPS_PER_SEED.into(),
            Mode::Mixed => {
                let debt = std::mem::take(&mut self.advance) - self.credit.min(0.0);
                cpu.as_secs_f64() * GUIDED_PER_REFERENCE - debt
            }
        };
    }

    /// Gives the search some credit before any seed, which it pays back later. An easy bug costs
    /// short runs less than a single reference seed.
    pub fn advance_credit_by(&mut self, cpu: Duration) {
        (self.credit, self.advance) = (cpu.as_secs_f64(), cpu.as_secs_f64());
    }

    /// Gives the search the credit that another searcher could not spend.
    pub fn take_over_credit(&mut self, cpu: Duration) {
        self.credit = cpu.as_secs_f64();
    }

    /// Whether it may make another short run before the next seed.
    pub fn has_credit(&self) -> bool {
        self.credit > 0.0
    }

    /// The CPU time of the short runs that it has yet to make before the next seed, if that is known.
    pub fn time_left(&self) -> Duration {
        Duration::from_secs_f64(if self.mode == Mode::Mixed { self.credit.max(0.0) } else { 0.0 })
    }

    /// The entries that other machines should hear of, up to `count`: first those whose run this
    /// build has changed, and then the most valuable. The rest wait for the next call.
    pub fn take_unshared(&mut self, count: usize) -> Vec<Entry> {
        let mut unshared = Vec::from(std::mem::take(&mut self.unshared));
        let shared = self.shared();
        let is_diverged = |entry: &Entry| matches!(entry.change, Change::Diverged(_));
        unshared.sort_by_cached_key(|entry| (is_diverged(entry), shared.corpus.value(entry)));
        drop(shared);
        let best = unshared.split_off(unshared.len().saturating_sub(count));
        self.unshared = unshared.into();
        best.iter().rev().map(|entry| Entry::clone(entry)).collect()
    }

    /// Makes one short run, with any second runs that it needs.
    pub fn step(&mut self, runner: &mut Runner) -> Result<Batch, RunError> {
        let mut results = Batch::default();
        self.steps += 1;
        self.latest_plan.clear();
        let may_confirm = self.steps.is_multiple_of(STEPS_PER_CONFIRMATION);
        match may_confirm.then(|| self.shared().corpus.next_to_confirm()).flatten() {
            Some(entry) => self.confirm(runner, &entry, &mut results)?,
            None => self.explore(runner, &mut results)?,
        }
        self.credit -= f64::from(self.mode != Mode::Mixed);
        Ok(self.account(results))
    }

    /// After an error of [`Searcher::step`], the plan that has no verdict, if a run had begun.
    pub fn unfinished_plan(&self) -> Option<Plan> {
        parse(&self.latest_plan).ok()
    }

    /// Checks the plan of a short run that did not come to its end.
    pub fn finish(&mut self, runner: &mut Runner, plan: Plan) -> Result<Batch, RunError> {
        let mut results = Batch::default();
        self.check_with_whole_calm(runner, plan, &mut results)?;
        Ok(self.account(results))
    }

    /// Gives the best of the corpus's candidates its second run, unless none is waiting.
    pub fn confirm_next(&mut self, runner: &mut Runner) -> Result<Option<Batch>, RunError> {
        let Some(entry) = self.shared().corpus.next_to_confirm() else { return Ok(None) };
        let mut results = Batch::default();
        self.confirm(runner, &entry, &mut results)?;
        Ok(Some(self.account(results)))
    }

    fn account(&mut self, mut results: Batch) -> Batch {
        self.unshared.drain(..self.unshared.len().saturating_sub(UNSHARED_MAX));
        let totals = &mut results.tally.totals;
        totals.guided.cpu = totals.cpu;
        if self.mode == Mode::Mixed {
            self.credit -= totals.cpu.as_secs_f64();
        }
        results
    }

    /// What it has in common with the hunt's other searchers.
    pub fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("no searcher panics while it holds the corpus")
    }

    fn reference_plan(&mut self, runner: &mut Runner) -> Result<&Plan, RunError> {
        Ok(match &mut self.reference_plan {
            Some(plan) => plan,
            none => none.insert(runner.expand(Seed(0), Profile::text(&self.goal.profile))?),
        })
    }

    /// The calm that the profile gives a plan, which the search may have shortened.
    fn whole_calm(&mut self, runner: &mut Runner, plan: &Plan) -> Result<Span, RunError> {
        if !self.whole_calms.contains_key(&plan.variant) {
            let fitted = runner.fit(plan, Profile::text(&self.goal.profile))?;
            self.whole_calms.insert(plan.variant.clone(), fitted.calm_for);
        }
        Ok(self.whole_calms[&plan.variant])
    }

    fn explore(&mut self, runner: &mut Runner, batch: &mut Batch) -> Result<(), RunError> {
        let (mut process, mut schedule) = match self.process.take() {
            Some(running) if !running.0.is_retired() => running,
            _ => {
                let (seed, shares) = (Seed(self.rng.u64(..)), self.shared().corpus.shares.clone());
                (
                    runner.start_search(seed, Profile::text(&self.goal.profile), shares)?,
                    Schedule::new(),
                )
            }
        };
        let (source, hunt_runs) = {
            let mut shared = self.shared.lock().expect("see `shared`");
            (schedule.next(&mut shared.corpus, &mut self.rng), schedule.hunt_runs(&shared.corpus))
        };
        let result =
            self.request(&source).map(|step| runner.search_step(&mut process, step, hunt_runs));
        match &result {
            Some(Ok(result)) => self.latest_plan.clone_from(&result.plan),
            Some(Err(_)) => process.unfinished_plan().clone_into(&mut self.latest_plan),
            None => {}
        }
        self.process = Some((process, schedule));
        match (result, source) {
            (Some(Ok(result)), source) => self.take_result(runner, result, &source, batch),
            (
                None | Some(Err(RunError::Invalid(_))),
                Source::Replay(it) | Source::Mutate(it, _),
            ) => {
                self.shared().corpus.remove(it.id());
                batch.tally.totals.guided.plans_dropped += 1;
                Ok(())
            }
            (Some(Err(error)), _) => Err(error),
            (None, Source::Propose) => unreachable!("a proposal has no plan to parse"),
        }
    }

    /// `None` if this driver cannot read the source's plan.
    fn request(&mut self, source: &Source) -> Option<SearchStep> {
        Some(match source {
            Source::Propose => SearchStep::Propose,
            Source::Replay(entry) => SearchStep::Replay(plan_of(entry)?, entry.fingerprint.clone()),
            Source::Mutate(entry, Some(point)) => SearchStep::Mutate(plan_of(entry)?, *point),
            Source::Mutate(entry, None) => {
                let plan = plan_of(entry)?;
                let at = self.rng.choice(&plan.faults).map_or(plan.calm_at, |fault| fault.at);
                SearchStep::Mutate(plan, RunPoint { at, node: NodeId(self.rng.u8(..)) })
            }
        })
    }

    fn take_result(
        &mut self,
        runner: &mut Runner,
        StepResult { plan, end, cpu }: StepResult,
        source: &Source,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        batch.tally.totals.cpu += cpu;
        if plan.is_empty() {
            return self.false_start(end, batch);
        }
        self.false_starts = 0;
        batch.tally.totals.guided.runs += 1;
        let is_whole = matches!(&end, StepEnd::Finished(run) if !run.cut_short);
        batch.tally.totals.guided.cut_short += u64::from(!is_whole);
        let mut run = match end {
            StepEnd::Finished(run) => run,
            StepEnd::Died(failure) => {
                let plan = self.with_whole_calm(runner, parse(&plan)?, &failure, batch)?;
                return plan
                    .map_or(Ok(()), |plan| self.check_failure(runner, plan, *failure, batch));
            }
            // Only a failure that other processes repeat is the system's fault.
            StepEnd::Vanished => return self.check_with_whole_calm(runner, parse(&plan)?, batch),
        };
        batch.tally.add_guided_coverage(&run);
        if let Some(shares) = run.shares.take() {
            self.shared().corpus.shares = shares;
        }
        if let Some(violation) = run.violation.take() {
            return self.check_failure(runner, parse(&plan)?, violation.into(), batch);
        }
        if run.ignored {
            // Some are recorded, so that the user, `verify` and the gate can look at them.
            let mut left_out =
                self.set_apart(runner, &parse(&plan)?, KnownBug::can_learn, batch)?;
            left_out
                .retain(|it| it.run.failure.iter().any(|it| self.is_sampled(&FailureType::of(it))));
            batch.tally.totals.guided.failures_ignored += u64::from(left_out.is_empty());
            left_out.into_iter().for_each(|it| self.record(it.plan, it.run, batch));
        }
        match source {
            Source::Replay(entry) => self.take_replay(runner, entry, &plan, &run, batch),
            _ if self.offer(runner, &plan, &run) => Ok(()),
            _ if run.trace_hash.0.is_multiple_of(PASSES_PER_SAMPLE) => {
                self.repeat(runner, parse(&plan)?, run.trace_hash, batch).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Handles a step that ended before its run began. A crash here has no plan that could replay
    /// it, so it is no finding, but the report warns of it.
    fn false_start(&mut self, end: StepEnd, batch: &mut Batch) -> Result<(), RunError> {
        self.false_starts += 1;
        if let StepEnd::Died(failure) = &end {
            batch.tally.totals.guided.planner_crashes += 1;
            batch.tally.totals.planner_crash = Some(failure.summary.chars().take(500).collect());
        }
        let why = match end {
            _ if self.false_starts < FALSE_STARTS_MAX => return Ok(()),
            StepEnd::Died(failure) => {
                format!("the build cannot prepare a run. {}", failure.summary)
            }
            _ => "the build's processes keep being killed; is the machine out of memory?".into(),
        };
        Err(RunError::Process(why))
    }

    /// Makes a run's plan a candidate for the corpus, if it showed a feature that the corpus lacks.
    fn offer(&mut self, runner: &Runner, plan: &[u8], run: &GuidedRun) -> bool {
        let is_new = self.shared().corpus.note_run(&run.features);
        let entry = is_new.then(|| Entry::of(plan, run, runner.build().id())).flatten();
        let id = entry.and_then(|entry| self.shared().corpus.offer(entry));
        if let (Some(id), Some((_, schedule))) = (id, &mut self.process) {
            schedule.note_seen(id);
        }
        id.is_some()
    }

    fn take_replay(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        plan: &[u8],
        run: &GuidedRun,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let (id, totals) = (entry.id(), &mut batch.tally.totals.guided);
        // A plan that passed only with the whole calm would fail its second run as it was saved.
        let calm_for = parse(plan)?.calm_for;
        if run.repaired || plan_of(entry).is_some_and(|saved| saved.calm_for < calm_for) {
            totals.plans_repaired += u64::from(run.repaired);
            self.shared().corpus.remove(id);
            let features = [&run.features[..], &entry.features].concat();
            self.offer(runner, plan, &GuidedRun { features, ..run.clone() });
        } else if entry.build != *runner.build().id() {
            let refreshed = self.shared().corpus.refresh(id, run);
            totals.plans_compared += u64::from(refreshed.is_some());
            totals.plans_diverged += u64::from(refreshed.is_some() && run.diverged.is_some());
            self.unshared.extend(refreshed.filter(|it| it.confirmed));
        } else if run.trace_hash == entry.trace_hash {
            // Another process made the first run, so for a candidate this is the second.
            totals.second_runs += u64::from(!entry.confirmed);
            self.note_confirmed(id, batch);
        } else {
            // What is reported can change the length of a run, so the old hash proves nothing.
            self.repeat(runner, parse(plan)?, run.trace_hash, batch)?;
        }
        Ok(())
    }

    /// Gives a candidate for the corpus its second run.
    fn confirm(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        entry.plan.get().as_bytes().clone_into(&mut self.latest_plan);
        // An earlier hunt may have made the plan, and asked for other properties than this one.
        let reports = self.reference_plan(runner)?.report.clone();
        let agrees = match plan_of(entry) {
            Some(plan) if plan.report != reports => return Ok(()),
            Some(plan) => match self.repeat_entry(runner, entry, *plan, batch) {
                Err(RunError::Invalid(_)) => false,
                agrees => agrees?,
            },
            None => false,
        };
        match agrees {
            true => self.note_confirmed(entry.id(), batch),
            false => self.shared().corpus.remove(entry.id()),
        }
        Ok(())
    }

    /// An entry that was replayed on this build has the hash of that run, which was made with that
    /// hunt's filters and not the plan's own. So only two new runs can show a mismatch.
    fn repeat_entry(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        plan: Plan,
        batch: &mut Batch,
    ) -> Result<bool, RunError> {
        let mut expected = entry.trace_hash;
        if entry.change != Change::NotCompared {
            let run = runner.run(&Input::Plan(&plan))?;
            batch.tally.totals.cpu += run.cpu;
            expected = run.trace_hash;
        }
        self.repeat(runner, plan, expected, batch)
    }

    fn note_confirmed(&mut self, id: EntryId, batch: &mut Batch) {
        let confirmed = self.shared().corpus.confirm(id);
        batch.tally.totals.guided.plans_added += u64::from(confirmed.is_some());
        self.unshared.extend(confirmed);
    }

    /// Runs a plan again in another process, and says whether it had the same trace. If it did not,
    /// that is a failure.
    fn repeat(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        expected: TraceHash,
        batch: &mut Batch,
    ) -> Result<bool, RunError> {
        let run = runner.run(&Input::Plan(&plan))?;
        batch.tally.totals.cpu += run.cpu;
        batch.tally.totals.guided.second_runs += 1;
        let agrees = run.failure.is_none() && run.trace_hash == expected;
        if !agrees {
            self.check(runner, plan, Some(unrepeated_in_search(None)), batch)?;
        }
        Ok(agrees)
    }

    /// A plan that killed its process may have a shortened calm, in which variations of it could
    /// not recover. It gets the whole calm back, if it still fails then. If it does not, a death in
    /// the system's checks is no failure: they may assert that the system has recovered.
    fn with_whole_calm(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        death: &Failure,
        batch: &mut Batch,
    ) -> Result<Option<Plan>, RunError> {
        let calm_for = self.whole_calm(runner, &plan)?;
        let whole = Plan { calm_for, ..plan.clone() };
        let run = runner.run_with_tight_limits(&Input::Plan(&whole))?;
        batch.tally.totals.cpu += run.cpu;
        let is_check =
            |it: &HandlerInfo| !matches!(it.actor, Actor::Node(_)) && it.at >= plan.calm_at;
        let was_too_early = plan.calm_for < calm_for
            && death.kind != FailureKind::Nondeterminism
            && death.handler.as_ref().is_some_and(is_check);
        Ok(if run.failure.is_some() { Some(whole) } else { Some(plan).filter(|_| !was_too_early) })
    }

    /// Confirms a failure that the search's process saw, and records it. Those of a type that is
    /// both common and ignored are only counted, as ignored violations are.
    fn check_failure(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        seen: Failure,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        if self.shared().recorded.contains(&failure_id(&plan)) {
            return Ok(());
        }
        let failure_type = FailureType::of(&seen);
        self.set_apart(runner, &plan, |it| *it == failure_type, batch)?;
        if !self.is_sampled(&failure_type) {
            let run = runner.run(&Input::Plan(&plan))?;
            self.goal.charge_for_failure(&run, &mut batch.tally.totals);
            batch.tally.totals.guided.second_runs += 1;
            if run.failure.as_ref().is_some_and(|failure| FailureType::of(failure) == failure_type)
            {
                if self.goal.ignores(&failure_type) {
                    *self.shared().failures.entry(failure_type).or_default() += 1;
                    batch.tally.totals.guided.failures_ignored += 1;
                } else {
                    self.record(plan, run, batch);
                }
                return Ok(());
            }
        }
        // The search goes by CPU time, which only suggests a `spin`, or has a run given up.
        let is_verdict =
            seen.property != SPIN && seen.kind != reprise_plan::FailureKind::Unsupported;
        let otherwise = is_verdict.then(|| unrepeated_in_search(Some(&seen)));
        self.check(runner, plan, otherwise, batch)
    }

    /// Draws whether the next failure of this type gets the full treatment. See [`Shared::new`].
    fn is_sampled(&mut self, failure_type: &FailureType) -> bool {
        let earlier = self.shared().failures.get(failure_type).copied().unwrap_or(0);
        self.rng.u64(0..=earlier) < self.shared().checked_per_failure_type
    }

    /// A system need not recover within a shortened calm.
    fn check_with_whole_calm(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let calm_for = self.whole_calm(runner, &plan)?;
        self.check(runner, Plan { calm_for, ..plan }, None, batch)
    }

    /// Checks a plan as a reference seed is checked, and records its failure. If it passes, the
    /// failure is `otherwise`.
    fn check(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        otherwise: Option<Failure>,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let mut run = runner.check(&Input::Plan(&plan))?;
        match run.failure {
            Some(_) => self.goal.charge_for_failure(&run, &mut batch.tally.totals),
            None => batch.tally.totals.cpu += run.cpu,
        }
        batch.tally.totals.guided.second_runs += 1;
        // The search shortens the calm, and a correct system may need all of it to recover. It
        // retries such a run itself, unless its process was killed first.
        let calm_for = self.whole_calm(runner, &plan)?;
        let has_violation = run.outcome.as_ref().is_some_and(|it| it.violation.is_some());
        if has_violation && plan.calm_for < calm_for {
            return self.check(runner, Plan { calm_for, ..plan }, otherwise, batch);
        }
        if run.failure.is_none() {
            (run.failure, run.outcome, run.replayed) = (otherwise, None, false);
        }
        self.record(plan, run, batch);
        Ok(())
    }

    /// Records the failures of a plan that have an ignored finding's symptom, but not its bug. Returns
    /// those that have both.
    fn set_apart(
        &mut self,
        runner: &mut Runner,
        plan: &Plan,
        may_show: impl Fn(&FailureType) -> bool,
        batch: &mut Batch,
    ) -> Result<Vec<Witness>, RunError> {
        // The search shortens the calm, and a correct system may need all of it to recover.
        let plan = Plan { calm_for: self.whole_calm(runner, plan)?, ..plan.clone() };
        let totals = &mut batch.tally.totals;
        let examined = self.goal.examine(runner, &self.catalog, &plan, may_show, totals)?;
        for other in examined.set_apart {
            self.record(other.plan, other.run, batch);
        }
        Ok(examined.left_out)
    }

    /// Records a run if it failed, unless its plan is on record already.
    fn record(&self, plan: Plan, run: Run, batch: &mut Batch) {
        let Some(failure) = &run.failure else { return };
        let (id, mut shared) = (failure_id(&plan), self.shared());
        if shared.recorded.insert(id) {
            *shared.failures.entry(FailureType::of(failure)).or_default() += 1;
            batch.add_guided_failure(&self.catalog, id, plan, run);
        }
    }
}

fn plan_of(entry: &Entry) -> Option<Box<Plan>> {
    serde_json::from_str(entry.plan.get()).ok()
}

fn parse(plan: &[u8]) -> Result<Plan, RunError> {
    serde_json::from_slice(plan)
        .map_err(|error| RunError::Process(format!("cannot understand the build's plan: {error}")))
}

#[test]
fn a_crash_while_making_a_plan_is_counted_and_a_series_of_them_ends_the_hunt() {
    let catalog = serde_json::from_value(serde_json::json!({
        "system": "toy", "nodes": 1, "roles": [], "message_kinds": [], "operations": [],
        "properties": [], "settings": [], "probes": [], "buggify_sites": [],
    }));
    let shared = Arc::new(Mutex::new(Shared::new(&BuildId::of(&[]), 1)));
    let goal = Goal::new("0..1".parse().unwrap());
    let mut searcher = Searcher::new(shared, catalog.unwrap(), &goal, Seed(0));
    let failure = Failure::from(reprise_plan::Violation::new("panic", "index", "A panic."));
    let mut all = Batch::default();
    for crashes in 1..=FALSE_STARTS_MAX {
        let mut step = Batch::default();
        let result = searcher.false_start(StepEnd::Died(Box::new(failure.clone())), &mut step);
        assert_eq!(result.is_err(), crashes == FALSE_STARTS_MAX);
        all.append(step);
    }
    assert_eq!(all.tally.totals.guided.planner_crashes, u64::from(FALSE_STARTS_MAX));
    assert_eq!(all.tally.totals.planner_crash.as_deref(), Some("A panic."));
}
