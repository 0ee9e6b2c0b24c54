//! Works towards a campaign's goal on this machine.
//!
//! A thread pool of threads checks seeds and shrinks failures. The calling thread only wakes a few
//! times a second, to record what they have done and to choose what to shrink.

mod cores;
mod corpus;
mod pool;
mod search;

use crate::guided::Entry;
use crate::recheck::{EarlierBuilds, LocalRechecker};
use crate::{Campaign, CampaignId, Error, Grouping, Notice, RecheckTask, State, Throttle};
use corpus::HuntCorpus;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use pool::ThreadPool;
use reprise_driver::runner::{Build, BuildId, Runner};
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
/// A shrinker uses several cores by running candidates speculatively, and wastes more with each.
const JOBS_PER_SHRINKER: usize = 8;
/// Keeps publishing findings to a hundredth of a core.
const IDLE_FACTOR: u32 = 100;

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
    pub notices: &'a [Notice],
}

/// What a hunt may use on this machine.
#[derive(Clone, Copy)]
pub struct Resources<'a> {
    /// The number of cores.
    pub jobs: usize,
    /// The directory in which the corpus is kept.
    pub corpus: &'a Path,
    /// Whether to add what the hunt learns to that directory.
    pub saves_corpus: bool,
    /// The plans of earlier bugs, for the guided search to vary.
    pub precedents: &'a [Entry],
    /// Gives the build of an earlier campaign, unless it is missing.
    pub builds: &'a dyn Fn(&BuildId) -> Option<Build>,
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
    let meter = CpuMeter::start();
    let totals = state.totals(campaign.id)?;
    let mut search = Search::new(&campaign.goal, &state.checked(campaign.id)?, &totals);
    let grouping = grouping_of(state, &campaign)?;
    search.has_found = grouping.has_found_any();
    let to_recheck = rechecks_left(state, &campaign)?;
    let earlier_builds = EarlierBuilds::of(&to_recheck, resources.builds);
    let corpus = HuntCorpus::load(&campaign, resources, &state.failing_seeds(campaign.id)?);
    let mut hunt = Hunt {
        state,
        pool: ThreadPool::start(
            campaign,
            build.clone(),
            search,
            (to_recheck, earlier_builds),
            corpus.for_each_core(),
        ),
        corpus,
        jobs,
        builds: resources.builds,
        grouping,
        findings: 0,
        meter,
        cpu_before: totals.cpu,
        publishing: Throttle::default(),
    };
    let hunted = hunt.run(interrupted, watch);
    hunt.pool.stop();
    hunted
}

/// Puts every failure of a campaign that was killed in a finding, as its hunt would have done next.
pub fn list_failures(state: &State, campaign: &Campaign, build: &Build) -> Result<(), Error> {
    let _claim = state.claim(campaign.id)?;
    let (mut grouping, mut runner) = (grouping_of(state, campaign)?, Runner::new(build));
    grouping.end_search();
    let findings = grouping.findings(|seed| plan_of(state, campaign, &mut runner, seed))?;
    state.replace_findings(campaign.id, &findings)
}

/// The rechecks that a campaign has yet to make. The last is to be made first.
fn rechecks_left(state: &State, campaign: &Campaign) -> Result<Vec<RecheckTask>, Error> {
    let Campaign { id, build_id, catalog, goal, .. } = campaign;
    if !goal.recheck {
        return Ok(Vec::new());
    }
    let mut tasks = state.recheck_tasks(build_id, catalog, Some(*id))?;
    tasks.retain(|task| !task.is_needless_for(goal));
    RecheckTask::share_budget(tasks.iter_mut(), goal);
    let done = state.rechecks(*id)?;
    let is_left = |task: &RecheckTask| done.iter().all(|it| it.id != task.finding.id);
    Ok(tasks.into_iter().rev().filter(is_left).collect())
}

/// The grouping of all that is on record.
fn grouping_of(state: &State, campaign: &Campaign) -> Result<Grouping, Error> {
    let earlier = state.earlier_findings(campaign)?;
    let mut grouping = Grouping::new(campaign.build_id.clone(), &campaign.goal, earlier);
    grouping.add(state.failures(campaign.id)?);
    Ok(grouping)
}

/// The plan of a failure that is on record, whether of a reference seed or of a short run.
fn plan_of(
    state: &State,
    campaign: &Campaign,
    runner: &mut Runner,
    seed: Seed,
) -> Result<Plan, Error> {
    match state.guided_plan(seed)? {
        Some((_, plan)) if state.is_short_run(campaign.id, seed)? => Ok(plan),
        _ => campaign.goal.plan(runner, seed).map_err(|error| Error::Seed(seed, error)),
    }
}

struct Hunt<'a> {
    state: &'a State,
    pool: Arc<ThreadPool>,
    corpus: HuntCorpus,
    jobs: usize,
    builds: &'a dyn Fn(&BuildId) -> Option<Build>,
    grouping: Grouping,
    /// How many findings were last published.
    findings: usize,
    meter: CpuMeter,
    /// What the campaign had cost before it was resumed.
    cpu_before: Duration,
    publishing: Throttle,
}

impl Hunt<'_> {
    fn run(
        &mut self,
        interrupted: &AtomicBool,
        mut watch: impl FnMut(&Progress<'_>),
    ) -> Result<(), Error> {
        let mut stopped_at = None;
        loop {
            if interrupted.load(Ordering::Relaxed) || self.pool.pool_state().error.is_some() {
                self.pool.stop();
                stopped_at.get_or_insert_with(Instant::now);
            }
            // This is read first, so that if the pool is idle, the batch has all of its results.
            let was_idle = self.is_idle();
            let mut notices = self.record()?;
            if was_idle && !self.pool.is_stopped() {
                self.grouping.end_search();
                if self.work_on_a_backlog(interrupted)? {
                    watch(&self.progress(&notices));
                    continue;
                }
                if self.pool.campaign.goal.is_repeatable() {
                    self.grouping.use_lowest_seeds();
                }
            }
            self.pool.pool_state().search.has_found |= self.grouping.has_found_any();
            let started = self.start_shrinkers()?;
            if (was_idle && !started) || stopped_at.is_some_and(|at| at.elapsed() > GRACE) {
                notices.extend(self.corpus.save());
                watch(&self.progress(&notices));
                return self.finish();
            }
            let mut publishing = self.publishing;
            publishing.run(!notices.is_empty(), IDLE_FACTOR, || self.publish()).transpose()?;
            self.publishing = publishing;
            notices.extend(self.corpus.save_if_due());
            watch(&self.progress(&notices));
            std::thread::park_timeout(TICK);
        }
    }

    /// Runs more of the recorded failures that the samples left out, unless the hunt fails anyway. Says
    /// whether there were any.
    fn work_on_a_backlog(&self, interrupted: &AtomicBool) -> Result<bool, Error> {
        let Hunt { state, builds, jobs, ref pool, .. } = *self;
        let Campaign { id, goal, .. } = &pool.campaign;
        if goal.base.is_none() && self.grouping.has_found_any() {
            return Ok(false);
        }
        let due = state.rechecks(*id)?.into_iter().find(|it| it.backlog.is_due());
        let Some(mut recheck) = due else { return Ok(false) };
        let charge = |cpu| {
            pool.pool_state().charge_rechecking(cpu);
            !interrupted.load(Ordering::Relaxed)
        };
        let rechecker = LocalRechecker { state, goal, build: &pool.build, builds, jobs };
        match rechecker.advance(&mut recheck, &charge) {
            // A resumed hunt starts again on the parts that were cut short.
            _ if interrupted.load(Ordering::Relaxed) => {}
            Ok(()) => pool.pool_state().update_recheck(recheck),
            Err(error) => pool.pool_state().error = Some(error),
        }
        Ok(true)
    }

    fn is_idle(&self) -> bool {
        let pool_state = self.pool.pool_state();
        pool_state.searchers + pool_state.shrinkers == 0
    }

    fn record(&mut self) -> Result<Vec<Notice>, Error> {
        let (elapsed, own_cpu) = (self.meter.elapsed(), self.meter.own_cpu());
        let mut pool_state = self.pool.pool_state();
        pool_state.pass_time(elapsed, own_cpu);
        let batch = std::mem::take(&mut pool_state.batch);
        drop(pool_state);
        self.state.record(self.pool.campaign.id, &batch)?;
        Ok(self.grouping.add(batch))
    }

    /// Writes the findings as they now stand to the database, unless nothing has changed.
    fn publish(&mut self) -> Result<(), Error> {
        if !self.grouping.has_changed() {
            return Ok(());
        }
        let (campaign, mut runner) = (&self.pool.campaign, Runner::new(&self.pool.build));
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
            let mut runner = Runner::new(&self.pool.build);
            let own_plan = || plan_of(self.state, &self.pool.campaign, &mut runner, seed);
            self.pool.shrink(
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
        let room = self.pool.pool_state().shrinkers < (2 * self.jobs).div_ceil(JOBS_PER_SHRINKER);
        let has_time = !self.pool.pool_state().search.at_shrinking_limit();
        room && has_time && self.pool.campaign.goal.shrink && !self.pool.is_stopped()
    }

    fn progress<'a>(&self, notices: &'a [Notice]) -> Progress<'a> {
        let pool_state = self.pool.pool_state();
        Progress {
            seeds_checked: pool_state.search.totals.seeds_checked,
            guided_runs: pool_state.search.totals.guided.runs,
            seeds_failed: pool_state.search.totals.seeds_failed,
            findings: self.findings,
            elapsed: pool_state.search.totals.elapsed,
            done: pool_state.search.done(),
            searching: pool_state.searchers > 0,
            shrinking: pool_state.shrinkers,
            stopping: self.pool.is_stopped(),
            notices,
        }
    }

    fn finish(&mut self) -> Result<(), Error> {
        // Now that the build's processes have ended, the kernel knows what they cost, starting
        // and talking included.
        let (mut pool_state, own_cpu) = (self.pool.pool_state(), self.meter.own_cpu());
        let counted = pool_state.search.totals.cpu - self.cpu_before;
        pool_state.charge(self.meter.all_cpu().saturating_sub(counted).max(own_cpu));
        let error = pool_state.error.take();
        drop(pool_state);
        self.record()?;

        // A hunt that was interrupted may never be resumed, and its rechecks already count.
        self.grouping.end_search();
        let published = self.publish();
        let pool = &self.pool;
        error.map_or(published, Err)?;
        let is_flooded = pool.pool_state().search.totals.guided.has_too_many_failures();
        if pool.is_stopped() || is_flooded { Ok(()) } else { self.state.finish(pool.campaign.id) }
    }
}

/// Measures the real time, and the CPU time that runs do not report themselves.
struct CpuMeter {
    read_at: Instant,
    own: Duration,
    all_at_start: Duration,
}

impl CpuMeter {
    fn start() -> CpuMeter {
        CpuMeter {
            read_at: Instant::now(),
            own: cpu(UsageWho::RUSAGE_SELF),
            all_at_start: total_cpu(),
        }
    }

    /// The real time since this was last asked.
    fn elapsed(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.read_at, Instant::now());
        self.read_at - before
    }

    /// This process's own CPU time since this was last asked.
    fn own_cpu(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.own, cpu(UsageWho::RUSAGE_SELF));
        self.own.saturating_sub(before)
    }

    /// All CPU time since the start. A child's counts only once it has ended.
    fn all_cpu(&self) -> Duration {
        total_cpu().saturating_sub(self.all_at_start)
    }
}

/// The CPU time of this process, and of its children that have ended.
pub fn total_cpu() -> Duration {
    cpu(UsageWho::RUSAGE_SELF) + cpu(UsageWho::RUSAGE_CHILDREN)
}

fn cpu(whose: UsageWho) -> Duration {
    let usage = getrusage(whose).expect("a process may ask about itself");
    let micros = (usage.user_time() + usage.system_time()).num_microseconds();
    Duration::from_micros(micros.unsigned_abs())
}
