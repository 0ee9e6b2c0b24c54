//! Works towards a campaign's goal on this machine.
//!
//! A crew of threads checks seeds and shrinks failures. The calling thread only wakes a few times
//! a second, to record what they have done and to choose what to shrink.

mod cores;
mod corpus;
mod crew;
mod meter;
mod search;

use crate::{Campaign, CampaignId, Error, Grouping, Mode, News, Pace, State};
use corpus::HuntCorpus;
use crew::Crew;
use meter::Meter;
use reprise_driver::runner::{Build, Runner};
use reprise_plan::{Plan, Seed};
use search::Search;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// The time between batches, and so the most work that a kill can waste.
const TICK: Duration = Duration::from_millis(200);
/// How long the runs in progress may take to finish after an interruption.
const GRACE: Duration = Duration::from_secs(3);
/// A shrinker guesses ahead to use several cores, and wastes more with each.
const JOBS_PER_SHRINKER: usize = 8;
/// Keeps publishing findings to a hundredth of a core.
const REST: u32 = 100;

/// How a hunt stands. The counts are for the whole campaign.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// Reference seeds with a result.
    pub seeds_checked: u64,
    /// The guided search's short runs.
    pub guided_runs: u64,
    /// The failures of both.
    pub seeds_failed: u64,
    /// The findings that they make.
    pub findings: usize,
    /// Real time spent.
    pub elapsed: Duration,
    /// How much of the search is done, from 0 to 1.
    pub done: f64,
    /// Whether seeds are still being checked.
    pub searching: bool,
    /// How many are being shrunk.
    pub shrinking: usize,
    /// Whether the hunt is only waiting for its last runs, after an interruption.
    pub stopping: bool,
    /// What has happened since the last call.
    pub news: &'a [News],
}

/// What a hunt may use on this machine.
#[derive(Clone, Copy, Debug)]
pub struct Resources<'a> {
    /// The number of cores.
    pub jobs: usize,
    /// The directory in which the corpus is kept.
    pub corpus: &'a Path,
    /// Whether to add what the hunt learns to that directory.
    pub saves_corpus: bool,
}

/// Starts or resumes a campaign, until its goal is reached or `interrupted` is set.
///
/// All CPU time that this process and its children spend meanwhile is charged to the campaign.
pub fn hunt(
    state: &State,
    campaign: CampaignId,
    build: &Build,
    resources: Resources<'_>,
    interrupted: &AtomicBool,
    watch: impl FnMut(&Progress<'_>),
) -> Result<(), Error> {
    let (_claim, jobs) = (state.claim(campaign)?, resources.jobs);
    let campaign = state.campaign(campaign)?;
    assert!(jobs > 0 && *build.id() == campaign.build_id);
    if campaign.finished {
        return Ok(());
    }
    let meter = Meter::start();
    let totals = state.totals(campaign.id)?;
    let mut search = Search::new(&campaign.goal, &state.checked(campaign.id)?, &totals);
    let mut grouping =
        Grouping::new(build.id().clone(), &campaign.goal, state.earlier_findings(&campaign)?);
    grouping.add(state.failures(campaign.id)?);
    search.has_found = grouping.has_found_any();
    let to_recheck = state.recheck_tasks(&campaign)?;
    let corpus = HuntCorpus::load(&campaign, resources, &state.failing_seeds(campaign.id)?);
    let mut hunt = Hunt {
        state,
        crew: Crew::start(campaign, build.clone(), search, to_recheck, corpus.for_each_core()),
        corpus,
        jobs,
        grouping,
        findings: 0,
        meter,
        cpu_before: totals.cpu,
        publishing: Pace::default(),
    };
    let hunted = hunt.run(interrupted, watch);
    hunt.crew.stop();
    hunted
}

/// The plan of a failure that is on record, whether of a reference seed or of a short run.
fn plan_of(
    state: &State,
    campaign: &Campaign,
    runner: &mut Runner,
    seed: Seed,
) -> Result<Plan, Error> {
    match state.guided_plan(seed)? {
        Some((_, plan)) if campaign.goal.mode != Mode::Blind => Ok(plan),
        _ => campaign.goal.plan(runner, seed).map_err(|error| Error::Seed(seed, error)),
    }
}

struct Hunt<'a> {
    state: &'a State,
    crew: Arc<Crew>,
    corpus: HuntCorpus,
    jobs: usize,
    grouping: Grouping,
    /// How many findings were last published.
    findings: usize,
    meter: Meter,
    /// What the campaign had cost before it was resumed.
    cpu_before: Duration,
    publishing: Pace,
}

impl Hunt<'_> {
    fn run(
        &mut self,
        interrupted: &AtomicBool,
        mut watch: impl FnMut(&Progress<'_>),
    ) -> Result<(), Error> {
        let mut stopped_at = None;
        loop {
            if interrupted.load(Ordering::Relaxed) || self.crew.ledger().error.is_some() {
                self.crew.stop();
                stopped_at.get_or_insert_with(Instant::now);
            }
            // Asked first, so that all that an idle crew did is in the batch.
            let was_idle = self.is_idle();
            let mut news = self.record()?;
            if was_idle && !self.crew.is_stopped() {
                self.grouping.end_search();
            }
            self.crew.ledger().search.has_found |= self.grouping.has_found_any();
            let started = self.start_shrinkers()?;
            if (was_idle && !started) || stopped_at.is_some_and(|at| at.elapsed() > GRACE) {
                news.extend(self.corpus.save());
                watch(&self.progress(&news));
                return self.finish();
            }
            let mut publishing = self.publishing;
            publishing.run(!news.is_empty(), REST, || self.publish()).transpose()?;
            self.publishing = publishing;
            news.extend(self.corpus.save_if_due());
            watch(&self.progress(&news));
            std::thread::park_timeout(TICK);
        }
    }

    fn is_idle(&self) -> bool {
        let ledger = self.crew.ledger();
        ledger.searchers + ledger.shrinkers == 0
    }

    fn record(&mut self) -> Result<Vec<News>, Error> {
        let (elapsed, own_cpu) = (self.meter.elapsed(), self.meter.own_cpu());
        let mut ledger = self.crew.ledger();
        ledger.charge(own_cpu);
        ledger.search.totals.elapsed += elapsed;
        ledger.batch.tally.totals.elapsed = elapsed;
        let batch = std::mem::take(&mut ledger.batch);
        drop(ledger);
        self.state.record(self.crew.campaign.id, &batch)?;
        Ok(self.grouping.add(batch))
    }

    /// Writes the findings as they now stand to the record, unless nothing has changed.
    fn publish(&mut self) -> Result<(), Error> {
        if !self.grouping.has_changed() {
            return Ok(());
        }
        let (campaign, mut runner) = (&self.crew.campaign, Runner::new(&self.crew.build));
        let plan_of = |seed| plan_of(self.state, campaign, &mut runner, seed);
        let findings = self.grouping.findings(plan_of)?;
        self.findings = findings.len();
        self.state.replace_findings(campaign.id, &findings)
    }

    /// Says whether it started any.
    fn start_shrinkers(&mut self) -> Result<bool, Error> {
        let mut started = false;
        while self.has_room_to_shrink()
            && let Some((seed, plan)) = self.grouping.next_to_shrink()
        {
            let mut runner = Runner::new(&self.crew.build);
            let own_plan = || plan_of(self.state, &self.crew.campaign, &mut runner, seed);
            self.crew.shrink(
                seed,
                plan.map_or_else(own_plan, Ok)?,
                self.jobs.min(JOBS_PER_SHRINKER),
            );
            started = true;
        }
        Ok(started)
    }

    fn has_room_to_shrink(&self) -> bool {
        // A shrinker seldom fills all its jobs, so there are more of those than cores.
        let room = self.crew.ledger().shrinkers < (2 * self.jobs).div_ceil(JOBS_PER_SHRINKER);
        room && self.crew.campaign.goal.shrink && !self.crew.is_stopped()
    }

    fn progress<'a>(&self, news: &'a [News]) -> Progress<'a> {
        let ledger = self.crew.ledger();
        Progress {
            seeds_checked: ledger.search.totals.seeds_checked,
            guided_runs: ledger.search.totals.guided.runs,
            seeds_failed: ledger.search.totals.seeds_failed,
            findings: self.findings,
            elapsed: ledger.search.totals.elapsed,
            done: ledger.search.done(),
            searching: ledger.searchers > 0,
            shrinking: ledger.shrinkers,
            stopping: self.crew.is_stopped(),
            news,
        }
    }

    fn finish(&mut self) -> Result<(), Error> {
        // Now that the build's processes have ended, the kernel knows what they cost, starting
        // and talking included.
        let (mut ledger, own_cpu) = (self.crew.ledger(), self.meter.own_cpu());
        let counted = ledger.search.totals.cpu - self.cpu_before;
        ledger.charge(self.meter.all_cpu().saturating_sub(counted).max(own_cpu));
        let error = ledger.error.take();
        drop(ledger);
        self.record()?;

        let published = self.publish();
        let crew = &self.crew;
        error.map_or(published, Err)?;
        if crew.is_stopped() { Ok(()) } else { self.state.finish(crew.campaign.id) }
    }
}
