//! The guided search on one core: short runs, their second runs, and what they add to the corpus.

mod candidates;
mod failures;
mod gaps;

use super::corpus::{Change, Corpus, Entry};
use super::schedule::{Schedule, Source};
use crate::{Batch, Gaps, Goal, GuidedTotals, Mode, Profile, Yield};
use fastrand::Rng;
use reprise_driver::runner::{BuildId, RunError, Runner, SearchProcess, StepEnd, StepResult};
use reprise_driver::triage::FailureType;
use reprise_plan::{Catalog, News, Plan, SearchStep, Seed, Span};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// In a mixed hunt, short runs get this many times the CPU time of reference seeds, which find far
/// fewer bugs for their cost. See journal/spending-by-yield.md.
pub(crate) const GUIDED_PER_REFERENCE: f64 = 10.0;
/// In a hunt with no reference seeds, a seed stands for this many short runs.
const STEPS_PER_SEED: u32 = 200;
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
    gaps: Gaps,
}

impl Shared {
    /// An empty corpus for a hunt on `build`, and no failures.
    ///
    /// A common bug can fail short runs by the thousand. Beyond `checked_per_failure_type` failures
    /// of one type, the `n`th is checked in a fresh process with a chance of that number over `n`.
    /// The rest get an ordinary second run.
    pub fn new(build: &BuildId, checked_per_failure_type: u64) -> Shared {
        let (recorded, failures, gaps) = Default::default();
        Shared { corpus: Corpus::new(build), recorded, failures, checked_per_failure_type, gaps }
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
    /// The latest step whose run passed, and was made twice.
    repeated_at: u64,
    /// The latest step that went beyond the fault budget.
    went_beyond_at: u64,
    false_starts: u32,
    /// The JSON of the plan that the latest step was about. It is empty if none began.
    latest_plan: Vec<u8>,
    /// The entries that this searcher has found or run on a new build, for a farm to share.
    unshared: VecDeque<Arc<Entry>>,
}

impl Searcher {
    /// A searcher whose choices follow from `seed` and the corpus.
    pub fn new(shared: Arc<Mutex<Shared>>, catalog: Catalog, goal: &Goal, seed: Seed) -> Searcher {
        Searcher {
            shared,
            catalog,
            goal: goal.clone(),
            whole_calms: BTreeMap::new(),
            mode: goal.mode,
            rng: Rng::with_seed(reprise_plan::salted(seed.0)),
            process: None,
            credit: 0.0,
            advance: 0.0,
            steps: 0,
            repeated_at: 0,
            went_beyond_at: 0,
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
        self.explore(runner, &mut results)?;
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

    fn account(&mut self, mut results: Batch) -> Batch {
        self.unshared.drain(..self.unshared.len().saturating_sub(UNSHARED_MAX));
        let totals = &mut results.tally.totals;
        totals.guided.cpu = totals.cpu.saturating_sub(totals.recheck_cpu);
        if self.mode == Mode::Mixed {
            self.credit -= totals.cpu.as_secs_f64();
        }
        results
    }

    /// What it has in common with the hunt's other searchers.
    pub fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("no searcher panics while it holds the corpus")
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
                    Schedule::new(&self.shared().corpus),
                )
            }
        };
        let (news, source) = {
            let mut shared = self.shared.lock().expect("see `shared`");
            (schedule.news(&shared.corpus), schedule.next(&mut shared.corpus, &mut self.rng))
        };
        let news = News { found: self.found(), ..news };
        let result = request(&source).map(|step| runner.search_step(&mut process, step, news));
        match &result {
            Some(Ok(result)) => self.latest_plan.clone_from(&result.plan),
            Some(Err(_)) => process.unfinished_plan().clone_into(&mut self.latest_plan),
            None => {}
        }
        self.process = Some((process, schedule));
        match (result, source) {
            (Some(Ok(mut result)), source) => {
                let name = result.specialist.take().unwrap_or_else(|| source.name().into());
                let cpu = result.cpu;
                self.charge_precedents(&source, &result.end);
                self.take_result(runner, result, &source, batch)?;
                let totals = &mut batch.tally.totals;
                let GuidedTotals { runs, failed, plans_added: new_plans, .. } = totals.guided;
                totals.specialists.insert(name, Yield { runs, cpu, new_plans, failed });
                Ok(())
            }
            (
                None | Some(Err(RunError::Invalid(_))),
                Source::Replay(it) | Source::Mutate(it, _) | Source::Precedent(it, _),
            ) => {
                self.shared().corpus.remove(it.id());
                batch.tally.totals.guided.plans_dropped += 1;
                Ok(())
            }
            (Some(Err(error)), _) => Err(error),
            (None, Source::Propose) => unreachable!("a proposal has no plan to parse"),
        }
    }

    fn charge_precedents(&self, source: &Source, end: &StepEnd) {
        let events = if let StepEnd::Finished(run) = end { run.events } else { 0 };
        let id = if let Source::Precedent(entry, _) = source { Some(entry.id()) } else { None };
        self.shared().corpus.precedents.charge(id, events);
    }

    fn take_result(
        &mut self,
        runner: &mut Runner,
        StepResult { plan, end, cpu, .. }: StepResult,
        source: &Source,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        batch.tally.totals.cpu += cpu;
        if plan.is_empty() {
            return self.false_start(end, batch);
        }
        self.false_starts = 0;
        batch.tally.totals.guided.runs += 1;
        let mut run = match end {
            StepEnd::Finished(run) => run,
            StepEnd::Died(failure) => {
                let plan = self.with_whole_calm(runner, parse(&plan)?, &failure, batch)?;
                // Without one, it has passed all its checks with the whole calm.
                batch.tally.totals.guided.cut_short += u64::from(plan.is_some());
                return plan
                    .map_or(Ok(()), |plan| self.check_failure(runner, plan, *failure, batch));
            }
            // Only a failure that other processes repeat is the system's fault.
            StepEnd::Vanished => {
                batch.tally.totals.guided.cut_short += 1;
                return self.check_with_whole_calm(runner, parse(&plan)?, batch);
            }
        };
        batch.tally.totals.guided.cut_short += u64::from(run.cut_short);
        batch.tally.add_guided_coverage(&run);
        if let Some(shares) = run.shares.take() {
            self.shared().corpus.shares = shares;
        }
        if let Some(violation) = run.violation.take() {
            return self.check_failure(runner, parse(&plan)?, violation.into(), batch);
        }
        self.note_gaps(runner, &plan, &run, batch)?;
        if run.ignored {
            self.check_ignored(runner, parse(&plan)?, &run.ignored_symptoms, batch)?;
        }
        let is_new = match source {
            Source::Replay(entry) => self.take_replay(runner, entry, &plan, &run, batch)?,
            _ => self.offer(runner, &plan, &run, batch),
        };
        self.repeat_a_sample(runner, &plan, (run.trace_hash, is_new), batch)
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
}

/// `None` if this driver cannot read the source's plan.
fn request(source: &Source) -> Option<SearchStep> {
    Some(match source {
        Source::Propose => SearchStep::Propose,
        Source::Replay(entry) => SearchStep::Replay(plan_of(entry)?, entry.fingerprint.clone()),
        Source::Precedent(entry, false) => SearchStep::Adopt(plan_of(entry)?),
        Source::Precedent(entry, true) => SearchStep::Vary(plan_of(entry)?),
        Source::Mutate(entry, point) => SearchStep::Mutate(plan_of(entry)?, *point),
    })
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
    let failure =
        reprise_plan::Failure::from(reprise_plan::Violation::new("panic", "index", "A panic."));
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
