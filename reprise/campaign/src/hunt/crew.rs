//! The threads that make runs, and the ledger in which they leave their results.

use super::cores::{Core, Cores};
use super::plans::Plans;
use super::search::Search;
use crate::{Batch, Campaign, Error, Examination, Profile, Sighting};
use reprise_plan::{Catalog, Plan, Seed};
use reprise_runner::{Build, Input, Run, RunError, Runner};
use reprise_triage::{BuildOracle, Oracle, TriageError, examine};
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
    plans: Mutex<Plans>,
    stop: AtomicBool,
    /// The thread to wake when one of the crew has finished.
    recorder: Thread,
}

pub(super) struct Ledger {
    pub search: Search,
    /// Other builds' findings that are still to be run on this one.
    pub to_recheck: Vec<Sighting>,
    /// What is not yet recorded.
    pub batch: Batch,
    pub searchers: usize,
    pub shrinkers: usize,
    pub error: Option<Error>,
}

impl Ledger {
    /// Counts CPU time that belongs to no seed's check.
    pub fn charge(&mut self, cpu: Duration) {
        self.search.cpu += cpu;
        self.batch.tally.totals.cpu += cpu;
    }

    fn charge_shrinking(&mut self, cpu: Duration) {
        self.charge(cpu);
        self.search.shrink_cpu += cpu;
        self.batch.tally.totals.shrink_cpu += cpu;
    }
}

impl Crew {
    /// Starts searching on `jobs` cores.
    pub fn start(
        campaign: Campaign,
        build: Build,
        search: Search,
        to_recheck: Vec<Sighting>,
        jobs: usize,
    ) -> Arc<Crew> {
        let batch = Batch::default();
        let ledger =
            Ledger { search, to_recheck, batch, searchers: jobs, shrinkers: 0, error: None };
        let crew = Arc::new(Crew {
            campaign,
            build,
            cores: Cores::new(jobs),
            ledger: Mutex::new(ledger),
            plans: Mutex::default(),
            stop: AtomicBool::new(false),
            recorder: thread::current(),
        });
        for _ in 0..jobs {
            crew.spawn(|crew| {
                let searched = crew.search();
                let mut ledger = crew.ledger();
                ledger.searchers -= 1;
                ledger.error = ledger.error.take().or(searched.err());
            });
        }
        crew
    }

    /// Starts shrinking a seed, with up to `jobs` runs at once.
    pub fn shrink(self: &Arc<Crew>, seed: Seed, jobs: usize) {
        self.ledger().shrinkers += 1;
        self.spawn(move |crew| {
            let examination = match crew.examine(seed, jobs) {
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

    fn search(&self) -> Result<(), Error> {
        let mut runner = Runner::new(&self.build);
        loop {
            let core = self.cores.take_to_search();
            if self.is_stopped() {
                return Ok(());
            }
            let earlier = self.ledger().to_recheck.pop();
            if let Some(sighting) = earlier {
                self.recheck(&mut runner, sighting)?;
                continue;
            }
            let Some(seed) = self.ledger().search.next() else { return Ok(()) };
            let run = if self.campaign.goal.guided {
                self.explore(&mut runner, seed, core)
            } else {
                self.campaign.goal.check(&mut runner, seed).map(Some)
            };
            let Some(run) = run.map_err(|error| Error::Seed(seed, error))? else { return Ok(()) };
            let mut ledger = self.ledger();
            ledger.search.checked(run.failure.is_some(), run.cpu);
            ledger.batch.add(&self.campaign.catalog, seed, run);
        }
    }

    /// Checks a guided seed. That takes so long that it gives way to shrinkers as it goes, and is
    /// called off, with no result, when the hunt stops or reaches a limit.
    fn explore<'a>(
        &'a self,
        runner: &mut Runner,
        seed: Seed,
        mut core: Core<'a>,
    ) -> Result<Option<Run>, RunError> {
        let goal = &self.campaign.goal;
        let mut expedition = runner.explore(seed, Profile::text(&goal.profile));
        while expedition.advance()? {
            let mut ledger = self.ledger();
            ledger.charge(expedition.take_cpu());
            if self.is_stopped() || ledger.search.at_limit() {
                ledger.batch.tally.add_called_off(expedition.runs());
                return Ok(None);
            }
            drop((ledger, core));
            core = self.cores.take_to_search();
        }
        let run = expedition.finish()?;
        if run.failure.is_some() {
            let plan = goal.plan(runner, seed)?;
            self.plans.lock().expect("it is only a map").keep(seed, &run, plan);
        }
        Ok(Some(run))
    }

    /// See [`Goal::plan`](crate::Goal::plan).
    pub fn plan(&self, runner: &mut Runner, seed: Seed) -> Result<Plan, RunError> {
        let kept = self.plans.lock().expect("it is only a map").get(seed);
        kept.map_or_else(|| self.campaign.goal.plan(runner, seed), Ok)
    }

    fn recheck(&self, runner: &mut Runner, sighting: Sighting) -> Result<(), Error> {
        let (recheck, cpu) = sighting.finding.recheck(runner)?;
        let mut ledger = self.ledger();
        ledger.charge(cpu);
        ledger.batch.rechecks.extend(recheck);
        Ok(())
    }

    /// Shrinks a seed, and then sees whether the result replays.
    fn examine(&self, seed: Seed, jobs: usize) -> Result<Examination, TriageError> {
        let mut runner = Runner::new(&self.build);
        let plan = self.plan(&mut runner, seed)?;
        let oracle = SharingOracle { crew: self, runs: BuildOracle::new(&self.build, jobs)? };
        let mut sample = examine(&oracle, &plan)?;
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
