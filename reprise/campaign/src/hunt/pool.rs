//! The threads that make a local hunt's runs, and the state in which they leave their results.

use super::TICK;
use super::cores::{Core, Cores};
use super::search::{Search, Turn};
use crate::guided::{Searcher, Shared, failure_id};
use crate::recheck::{EarlierBuilds, Shown};
use crate::{Analysis, Batch, Campaign, Error, Mode, Recheck, RecheckTask};
use reprise_driver::runner::{Build, Input, Run, Runner};
use reprise_driver::triage::{BuildOracle, Oracle, TriageError, analyse};
use reprise_plan::{Catalog, Plan, Seed};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

/// The least budget for each thread that searches. Starting its processes costs tens of milliseconds.
const BUDGET_PER_SEARCHER: Duration = Duration::from_millis(500);
/// In a mixed hunt, one thread in so many checks the seeds. The first that a thread checks takes several
/// more runs, to warm its processes up.
const THREADS_PER_SEED_CHECKER: u32 = 8;

/// What a hunt's threads share. None of them ever waits for the database.
pub(super) struct ThreadPool {
    pub campaign: Campaign,
    pub build: Build,
    /// Those that have failed the seeds which are to be rechecked.
    earlier_builds: EarlierBuilds,
    cores: Cores,
    pool_state: Mutex<PoolState>,
    stop: AtomicBool,
    /// The thread to wake when one of the thread pool has finished.
    recorder: Thread,
}

pub(super) struct PoolState {
    pub search: Search,
    /// Earlier findings that are still to be run on this build.
    pub to_recheck: Vec<RecheckTask>,
    /// How many of those are waiting or under way, or have ended since the clock was last read.
    rechecking: usize,
    /// What those that have ended have shown.
    shown: Shown,
    /// Results that are not yet in the database.
    pub batch: Batch,
    pub searchers: usize,
    pub shrinkers: usize,
    pub error: Option<Error>,
}

impl PoolState {
    pub fn add(&mut self, results: Batch) {
        self.search.add(&results);
        for (failure_type, later) in &results.examples {
            if let Some(example) = self.batch.examples.get_mut(failure_type) {
                example.give_way_to(later, &self.search.goal);
            }
        }
        self.batch.append(results);
    }

    /// Counts CPU time that belongs to no seed's check.
    pub fn charge(&mut self, cpu: Duration) {
        self.search.totals.cpu += cpu;
        self.batch.tally.totals.cpu += cpu;
    }

    /// Counts real time, and the driver's own CPU time in it. It is called before each batch is taken.
    pub fn pass_time(&mut self, elapsed: Duration, own_cpu: Duration) {
        let rechecking = if self.rechecking > 0 {
            self.charge_rechecking(own_cpu);
            elapsed
        } else {
            self.charge(own_cpu);
            Duration::ZERO
        };
        self.rechecking -= self.batch.rechecks.len();
        self.batch.tally.totals.begun_until = self.search.totals.begun_until;
        for totals in [&mut self.search.totals, &mut self.batch.tally.totals] {
            totals.elapsed += elapsed;
            totals.recheck_elapsed += rechecking;
        }
    }

    /// Replaces a recheck that has gone on since the clock was last read.
    pub fn update_recheck(&mut self, recheck: Recheck) {
        self.rechecking += 1;
        self.record_recheck(recheck);
    }

    fn record_recheck(&mut self, mut recheck: Recheck) {
        for remaining in &mut recheck.remaining {
            for (_, plan) in remaining.take_excess_plans() {
                remaining.stored.push(failure_id(&plan));
                self.batch.plans.insert(failure_id(&plan), plan);
            }
        }
        self.batch.rechecks.push(recheck);
    }

    pub fn charge_rechecking(&mut self, cpu: Duration) {
        self.charge(cpu);
        self.search.totals.recheck_cpu += cpu;
        self.batch.tally.totals.recheck_cpu += cpu;
    }

    fn charge_shrinking(&mut self, cpu: Duration) {
        self.charge(cpu);
        self.search.totals.shrink_cpu += cpu;
        self.batch.tally.totals.shrink_cpu += cpu;
    }
}

impl ThreadPool {
    /// Starts a thread for each of `shared`. All recheck, and as many search as the budget is worth.
    pub fn start(
        campaign: Campaign,
        build: Build,
        search: Search,
        (to_recheck, earlier_builds): (Vec<RecheckTask>, EarlierBuilds),
        shared: Vec<Arc<Mutex<Shared>>>,
    ) -> Arc<ThreadPool> {
        let (batch, jobs, rechecking) = (Batch::default(), shared.len(), to_recheck.len());
        let pool_state = PoolState {
            search,
            to_recheck,
            rechecking,
            shown: Shown::default(),
            batch,
            searchers: jobs,
            shrinkers: 0,
            error: None,
        };
        let pool = Arc::new(ThreadPool {
            campaign,
            build,
            earlier_builds,
            cores: Cores::new(jobs),
            pool_state: Mutex::new(pool_state),
            stop: AtomicBool::new(false),
            recorder: thread::current(),
        });
        let budget = pool.campaign.goal.budget.unwrap_or(Duration::MAX);
        for (shared, others) in shared.into_iter().zip(0..) {
            let shared =
                Some(shared).filter(|_| others == 0 || BUDGET_PER_SEARCHER * others < budget);
            pool.spawn(move |pool| {
                let searched = pool.search(shared, others % THREADS_PER_SEED_CHECKER == 0);
                let mut pool_state = pool.pool_state();
                pool_state.searchers -= 1;
                pool_state.error = pool_state.error.take().or(searched.err());
            });
        }
        pool
    }

    /// Starts shrinking a failing seed's plan, with up to `jobs` runs at once.
    pub fn shrink(self: &Arc<ThreadPool>, seed: Seed, plan: Plan, jobs: usize) {
        self.pool_state().shrinkers += 1;
        self.spawn(move |pool| {
            let analysis = match pool.analyse(seed, &plan, jobs) {
                Ok(analysis) => Some(analysis),
                // It is left as it is. If the hunt is resumed, that starts on it again.
                Err(TriageError::Stopped) => None,
                Err(error) => Some(Analysis::given_up(seed, error)),
            };
            let mut pool_state = pool.pool_state();
            pool_state.shrinkers -= 1;
            pool_state.batch.analyses.extend(analysis);
        });
    }

    /// Starts no further run.
    pub fn stop(&self) {
        self.stop.store(true, Ordering::Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    pub fn pool_state(&self) -> MutexGuard<'_, PoolState> {
        self.pool_state.lock().expect("no thread panics while it holds the lock")
    }

    /// The thread is not joined, so that a hung run cannot hold up Ctrl-C.
    fn spawn(self: &Arc<ThreadPool>, work: impl FnOnce(&ThreadPool) + Send + 'static) {
        let pool = Arc::clone(self);
        thread::spawn(move || {
            work(&pool);
            pool.recorder.unpark();
        });
    }

    fn core_to_search(&self) -> Core<'_> {
        let must_wait =
            |state: &PoolState| state.shrinkers > 0 && state.search.must_yield_to_shrinking();
        while must_wait(&self.pool_state()) && !self.is_stopped() {
            thread::sleep(TICK / 4);
        }
        self.cores.take_to_search()
    }

    /// Without `shared`, it only rechecks.
    fn search(&self, shared: Option<Arc<Mutex<Shared>>>, takes_seeds: bool) -> Result<(), Error> {
        let Campaign { goal, catalog, .. } = &self.campaign;
        let (mut runner, mut searcher) = (Runner::new(&self.build), None);
        loop {
            let mut core = self.core_to_search();
            if self.is_stopped() {
                return Ok(());
            }
            let earlier = self.pool_state().to_recheck.pop();
            if let Some(task) = earlier {
                self.recheck(&mut runner, task)?;
                continue;
            }
            let Some(shared) = &shared else { return Ok(()) };
            let Some(turn) = self.pool_state().search.turn(takes_seeds) else { return Ok(()) };
            let (Turn::Seed(seed) | Turn::ShortRun(seed)) = turn;
            let searcher = searcher
                .get_or_insert_with(|| Searcher::new(shared.clone(), catalog.clone(), goal, seed));
            if let Turn::ShortRun(_) = turn {
                let results = searcher.step(&mut runner)?;
                self.pool_state().add(results);
                continue;
            }
            // A guided seed gets its result last, so that the result stands for its short runs too.
            if goal.mode == Mode::Guided {
                drop(core);
                searcher.add_credit(Duration::ZERO);
                self.make_short_runs(&mut runner, searcher, seed)?;
                if !goal.checks_seeds() {
                    continue;
                }
                core = self.core_to_search();
                if self.is_stopped() || (goal.first && self.pool_state().search.has_found) {
                    self.pool_state().search.finish_seed();
                    return Ok(());
                }
            }
            let run = goal.check(&mut runner, seed).map_err(|error| Error::Seed(seed, error))?;
            let results = (goal.results_of(&mut runner, catalog, seed, run))
                .map_err(|error| Error::Seed(seed, error))?;
            let mut pool_state = self.pool_state();
            pool_state.search.finish_seed();
            pool_state.add(results);
            drop(core);
        }
    }

    /// Makes the short runs that go with a seed. Each is recorded as it ends, so a hunt that stops
    /// in the middle loses none.
    fn make_short_runs(
        &self,
        runner: &mut Runner,
        searcher: &mut Searcher,
        seed: Seed,
    ) -> Result<(), Error> {
        while searcher.has_credit() {
            let _core = self.core_to_search();
            if self.is_stopped() || self.pool_state().search.at_limit() {
                return Ok(());
            }
            let mut results = searcher.step(runner).map_err(|error| Error::Seed(seed, error))?;
            if !self.campaign.goal.checks_seeds() && !searcher.has_credit() {
                results.add_guided_seed(seed);
            }
            self.pool_state().add(results);
        }
        Ok(())
    }

    fn recheck(&self, runner: &mut Runner, mut task: RecheckTask) -> Result<(), Error> {
        let goal = &self.campaign.goal;
        let left_out = self.pool_state().shown.leave_out(goal, &task);
        if let Some(recheck) = left_out {
            let mut pool_state = self.pool_state();
            pool_state.search.has_found = true;
            pool_state.batch.rechecks.push(recheck);
            return Ok(());
        }
        self.earlier_builds.expand(&mut task);
        let recheck = task.run(goal, runner, |cpu| {
            self.pool_state().charge_rechecking(cpu);
            !self.is_stopped()
        })?;
        // A resumed hunt starts again on one that was cut short.
        if !self.is_stopped() {
            let mut pool_state = self.pool_state();
            pool_state.shown.add_recheck(goal, &recheck);
            pool_state.record_recheck(recheck);
        }
        Ok(())
    }

    /// Shrinks a seed, and then sees whether the result replays.
    fn analyse(&self, seed: Seed, plan: &Plan, jobs: usize) -> Result<Analysis, TriageError> {
        let mut runner = Runner::new(&self.build);
        let oracle = SharingOracle { pool: self, runs: BuildOracle::new(&self.build, jobs)? };
        let mut shrunk = analyse(&oracle, plan)?;
        let run = oracle.on_a_core(|| Ok(runner.check(&Input::Plan(&shrunk.plan))?))?;
        runner.record(&mut shrunk.plan, &run);
        Ok(Analysis::shrunk(seed, shrunk, &run))
    }
}

/// Makes a shrinker's runs on the hunt's cores and at its expense.
struct SharingOracle<'a> {
    pool: &'a ThreadPool,
    runs: BuildOracle,
}

impl SharingOracle<'_> {
    fn on_a_core(
        &self,
        run: impl FnOnce() -> Result<Run, TriageError>,
    ) -> Result<Run, TriageError> {
        let _core = self.pool.cores.take_to_shrink();
        if self.pool.is_stopped() {
            return Err(TriageError::Stopped);
        }
        run().inspect(|run| self.pool.pool_state().charge_shrinking(run.cpu))
    }

    fn within_limits(
        &self,
        run: impl FnOnce() -> Result<Run, TriageError>,
    ) -> Result<Run, TriageError> {
        let is_spent = || self.pool.pool_state().search.at_shrinking_limit();
        self.on_a_core(|| if is_spent() { Err(TriageError::Stopped) } else { run() })
    }
}

impl Oracle for SharingOracle<'_> {
    fn catalog(&self) -> &Catalog {
        self.runs.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.within_limits(|| self.runs.run(plan))
    }

    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.within_limits(|| self.runs.run_with_tight_limits(plan))
    }

    fn has_jobs_to_itself(&self) -> bool {
        false
    }

    fn jobs(&self) -> usize {
        self.runs.jobs()
    }
}
