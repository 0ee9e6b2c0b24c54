//! The threads that make runs, and the ledger in which they leave their results.

use super::cores::Cores;
use super::search::Search;
use crate::guided::{Searcher, Shared};
use crate::{Batch, Campaign, Error, Examination, Mode, RecheckTask};
use reprise_driver::runner::{Build, Input, Run, Runner};
use reprise_driver::triage::{BuildOracle, Oracle, TriageError, examine};
use reprise_plan::{Catalog, Plan, Seed};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

/// What a hunt's threads share. None of them ever waits for the database.
pub(super) struct Crew {
    pub campaign: Campaign,
    pub build: Build,
    cores: Cores,
    ledger: Mutex<Ledger>,
    stop: AtomicBool,
    /// The thread to wake when one of the crew has finished.
    recorder: Thread,
}

pub(super) struct Ledger {
    pub search: Search,
    /// Other builds' findings that are still to be run on this one.
    pub to_recheck: Vec<RecheckTask>,
    /// What is not yet recorded.
    pub batch: Batch,
    pub searchers: usize,
    pub shrinkers: usize,
    pub error: Option<Error>,
}

impl Ledger {
    pub fn add(&mut self, results: Batch) {
        self.search.add(&results);
        self.batch.append(results);
    }

    /// Counts CPU time that belongs to no seed's check.
    pub fn charge(&mut self, cpu: Duration) {
        self.search.totals.cpu += cpu;
        self.batch.tally.totals.cpu += cpu;
    }

    fn charge_shrinking(&mut self, cpu: Duration) {
        self.charge(cpu);
        self.search.totals.shrink_cpu += cpu;
        self.batch.tally.totals.shrink_cpu += cpu;
    }
}

impl Crew {
    /// Starts searching on one core for each of `shared`.
    pub fn start(
        campaign: Campaign,
        build: Build,
        search: Search,
        to_recheck: Vec<RecheckTask>,
        shared: Vec<Arc<Mutex<Shared>>>,
    ) -> Arc<Crew> {
        let (batch, jobs) = (Batch::default(), shared.len());
        let ledger =
            Ledger { search, to_recheck, batch, searchers: jobs, shrinkers: 0, error: None };
        let crew = Arc::new(Crew {
            campaign,
            build,
            cores: Cores::new(jobs),
            ledger: Mutex::new(ledger),
            stop: AtomicBool::new(false),
            recorder: thread::current(),
        });
        for shared in shared {
            crew.spawn(|crew| {
                let searched = crew.search(shared);
                let mut ledger = crew.ledger();
                ledger.searchers -= 1;
                ledger.error = ledger.error.take().or(searched.err());
            });
        }
        crew
    }

    /// Starts shrinking a failing seed's plan, with up to `jobs` runs at once.
    pub fn shrink(self: &Arc<Crew>, seed: Seed, plan: Plan, jobs: usize) {
        self.ledger().shrinkers += 1;
        self.spawn(move |crew| {
            let examination = match crew.examine(seed, &plan, jobs) {
                Ok(examination) => Some(examination),
                // A resumed hunt starts on it again.
                Err(TriageError::Stopped) => None,
                Err(error) => Some(Examination::given_up(seed, error)),
            };
            let mut ledger = crew.ledger();
            ledger.shrinkers -= 1;
            ledger.batch.examinations.extend(examination);
        });
    }

    /// Starts no further run.
    pub fn stop(&self) {
        self.stop.store(true, Ordering::Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no thread panics over the ledger")
    }

    /// The thread is not joined, so that a hung run cannot hold up Ctrl-C.
    fn spawn(self: &Arc<Crew>, work: impl FnOnce(&Crew) + Send + 'static) {
        let crew = Arc::clone(self);
        thread::spawn(move || {
            work(&crew);
            crew.recorder.unpark();
        });
    }

    fn search(&self, shared: Arc<Mutex<Shared>>) -> Result<(), Error> {
        let Campaign { goal, catalog, .. } = &self.campaign;
        let (mut runner, mut searcher) = (Runner::new(&self.build), None);
        loop {
            let mut core = self.cores.take_to_search();
            if self.is_stopped() {
                return Ok(());
            }
            let earlier = self.ledger().to_recheck.pop();
            if let Some(task) = earlier {
                self.recheck(&mut runner, &task)?;
                continue;
            }
            let Some(seed) = self.ledger().search.next() else { return Ok(()) };
            let is_first_seed = searcher.is_none();
            let searcher = searcher
                .get_or_insert_with(|| Searcher::new(shared.clone(), catalog.clone(), goal, seed));
            if is_first_seed && goal.first && goal.mode == Mode::Mixed {
                drop(core);
                searcher.begin_advance_turn();
                self.take_guided_turn(&mut runner, searcher, seed)?;
                core = self.cores.take_to_search();
                if self.is_stopped() || self.ledger().search.has_found {
                    self.ledger().search.landed();
                    return Ok(());
                }
            }
            let mut results = Batch::default();
            if goal.mode != Mode::Guided {
                let run =
                    goal.check(&mut runner, seed).map_err(|error| Error::Seed(seed, error))?;
                results.add(catalog, seed, run);
                self.ledger().search.landed();
            }
            searcher.begin_turn(results.tally.totals.cpu);
            self.ledger().add(results);
            drop(core);
            self.take_guided_turn(&mut runner, searcher, seed)?;
        }
    }

    /// Makes the short runs that follow a seed. Each is recorded as it ends, so a hunt that stops
    /// in the middle loses none.
    fn take_guided_turn(
        &self,
        runner: &mut Runner,
        searcher: &mut Searcher,
        seed: Seed,
    ) -> Result<(), Error> {
        while searcher.has_turn() {
            let _core = self.cores.take_to_search();
            if self.is_stopped() || self.ledger().search.at_limit() {
                return Ok(());
            }
            let mut results = searcher.step(runner).map_err(|error| Error::Seed(seed, error))?;
            if self.campaign.goal.mode == Mode::Guided && !searcher.has_turn() {
                results.add_guided_seed(seed);
            }
            self.ledger().add(results);
        }
        Ok(())
    }

    fn recheck(&self, runner: &mut Runner, task: &RecheckTask) -> Result<(), Error> {
        let recheck = task.run(runner, &self.campaign.goal.profile, |cpu| {
            let mut ledger = self.ledger();
            ledger.charge(cpu);
            ledger.search.recheck_cpu += cpu;
            !self.is_stopped()
        })?;
        // A resumed hunt starts again on one that was cut short.
        self.ledger().batch.rechecks.extend(Some(recheck).filter(|_| !self.is_stopped()));
        Ok(())
    }

    /// Shrinks a seed, and then sees whether the result replays.
    fn examine(&self, seed: Seed, plan: &Plan, jobs: usize) -> Result<Examination, TriageError> {
        let mut runner = Runner::new(&self.build);
        let oracle = SharingOracle { crew: self, runs: BuildOracle::new(&self.build, jobs)? };
        let mut sample = examine(&oracle, plan)?;
        let run = oracle.on_a_core(|| Ok(runner.check(&Input::Plan(&sample.plan))?))?;
        runner.record(&mut sample.plan, &run);
        Ok(Examination::shrunk(seed, sample, &run))
    }
}

/// Makes a shrinker's runs on the hunt's cores and at its expense.
struct SharingOracle<'a> {
    crew: &'a Crew,
    runs: BuildOracle,
}

impl SharingOracle<'_> {
    fn on_a_core(
        &self,
        run: impl FnOnce() -> Result<Run, TriageError>,
    ) -> Result<Run, TriageError> {
        let _core = self.crew.cores.take_to_shrink();
        if self.crew.is_stopped() {
            return Err(TriageError::Stopped);
        }
        run().inspect(|run| self.crew.ledger().charge_shrinking(run.cpu))
    }
}

impl Oracle for SharingOracle<'_> {
    fn catalog(&self) -> &Catalog {
        self.runs.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.on_a_core(|| self.runs.run(plan))
    }

    fn run_impatiently(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.on_a_core(|| self.runs.run_impatiently(plan))
    }

    fn jobs(&self) -> usize {
        self.runs.jobs()
    }
}
