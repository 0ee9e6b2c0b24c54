//! Works off the backlogs of rechecks on this machine.

use super::evidence::campaign_name;
use super::{Recheck, RecheckTask, RecordedFailures, Records};
use crate::{CampaignId, Error, Goal, State};
use reprise_driver::runner::{Build, BuildId, RunError, Runner};
use reprise_plan::Plan;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

/// Parts differ in length, so each core gets several at a time.
const PARTS_PER_JOB: usize = 4;

/// The builds that have failed the seeds of some tasks.
pub(crate) struct EarlierBuilds(BTreeMap<BuildId, Build>);

impl EarlierBuilds {
    pub fn of(tasks: &[RecheckTask], find: &dyn Fn(&BuildId) -> Option<Build>) -> EarlierBuilds {
        let ids = BTreeSet::from_iter(tasks.iter().flat_map(RecheckTask::builds_needed));
        EarlierBuilds(ids.into_iter().filter_map(|id| Some((id.clone(), find(id)?))).collect())
    }

    /// Gives a task's seeds the plans that they had when they failed.
    pub fn expand(&self, task: &mut RecheckTask) {
        for failures in &mut task.sample {
            if let Some(build) = failures.build_needed().and_then(|it| self.0.get(it)) {
                let mut origin = Runner::new(build);
                // A build that no longer runs is as good as missing.
                let _ = failures.expand(|seed, profile| origin.expand(seed, profile));
            }
        }
    }
}

/// Runs a state directory's recorded failures for one hunt.
pub struct LocalRechecker<'a> {
    /// That directory.
    pub state: &'a State,
    /// The hunt's goal.
    pub goal: &'a Goal,
    /// Its build.
    pub build: &'a Build,
    /// Gives the build of an earlier campaign, unless it is missing.
    pub builds: &'a dyn Fn(&BuildId) -> Option<Build>,
    /// The number of cores.
    pub jobs: usize,
}

impl LocalRechecker<'_> {
    /// Runs the next few parts of a recheck's backlog. `charge` is as for [`RecheckTask::run`].
    pub(crate) fn advance(
        &self,
        recheck: &mut Recheck,
        charge: &(impl Fn(Duration) -> bool + Sync),
    ) -> Result<(), Error> {
        let LocalRechecker { mut state, goal, build, builds, jobs } = *self;
        let history = state.occurrences(&recheck.id)?;
        // A hunt that is still running may have renamed its finding.
        let find = |_: &mut _, name: &str| {
            Ok(history.iter().find(|it| campaign_name(&it.name) == campaign_name(name)).cloned())
        };
        let parts = recheck.next_parts(PARTS_PER_JOB * jobs, &mut state, find)?;
        let (threads, builds) = (jobs.min(parts.len()), EarlierBuilds::of(&parts, builds));
        let parts = Mutex::new(parts.into_iter().enumerate());
        let work = || -> Result<Vec<_>, RunError> {
            let mut runner = Runner::new(build);
            let run = |(place, mut part): (usize, RecheckTask)| {
                builds.expand(&mut part);
                Ok((place, part.run(goal, &mut runner, charge)?))
            };
            let next = || parts.lock().ok()?.next().filter(|_| charge(Duration::ZERO));
            std::iter::from_fn(next).map(run).collect()
        };
        let results: Result<Vec<_>, _> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            threads.into_iter().map(|it| it.join().expect("it does not panic")).collect()
        });
        let in_order = BTreeMap::from_iter(results?.into_iter().flatten());
        in_order.into_values().for_each(|part| recheck.add_part(part));
        Ok(())
    }

    /// Prepares a task for a farm, which can work off only the failures of its own campaigns. It `has` those
    /// of some copies here. The others are run here, and those that still fail go first in the sample.
    pub fn run_what_a_farm_lacks<E: From<Error>>(
        &self,
        mut has: impl FnMut(CampaignId) -> Result<bool, E>,
        task: &mut RecheckTask,
    ) -> Result<(), E> {
        if !task.backlog.is_due() {
            return Ok(());
        }
        let mut lacked = BTreeSet::new();
        for occurrence in { self.state }.occurrences(&task.finding.id)? {
            lacked.extend((!has(occurrence.campaign)?).then_some(occurrence.name));
        }
        Ok(self.run_occurrences(&lacked, task)?)
    }

    /// Runs a task here, and says whether all of it has run and passed. A farm then need not.
    pub fn passes(&self, task: &RecheckTask) -> Result<bool, Error> {
        let recheck = self.run_whole(task.clone())?;
        Ok(recheck.error.is_none() && recheck.remaining.is_empty())
    }

    fn run_whole(&self, mut task: RecheckTask) -> Result<Recheck, Error> {
        EarlierBuilds::of(std::slice::from_ref(&task), self.builds).expand(&mut task);
        let mut recheck = task.run(self.goal, &mut Runner::new(self.build), |_| true)?;
        while recheck.backlog.is_due() {
            self.advance(&mut recheck, &|_| true)?;
        }
        Ok(recheck)
    }

    fn run_occurrences(
        &self,
        lacked: &BTreeSet<String>,
        task: &mut RecheckTask,
    ) -> Result<(), Error> {
        let mut here = task.clone();
        here.backlog.retain(|name| lacked.contains(name));
        if !here.backlog.is_due() {
            return Ok(());
        }
        let recheck = self.run_whole(here)?;
        if recheck.reproduced_as.is_some() && self.goal.base.is_none() {
            return Ok(());
        }
        if recheck.error.is_none() && !recheck.fails(self.goal) {
            task.backlog.retain(|name| !lacked.contains(name));
        }
        // With a base each one needs a receipt, and otherwise one of each symptom fails the hunt.
        let failures = recheck.remaining.into_iter().flat_map(|runs| match runs.plans.is_empty() {
            true => vec![(runs.seed, runs.plan)],
            false => runs.plans,
        });
        let failures = failures.map(|(seed, plan)| (seed, Some(Plan { recorded: None, ..plan })));
        let (profile, failures) = (self.goal.profile.clone(), Vec::from_iter(failures));
        if !failures.is_empty() {
            task.sample.insert(0, RecordedFailures { profile, failures, ..Default::default() });
        }
        Ok(())
    }
}
