//! The thread for one core. It takes one lease after another, and gives each to an executor
//! process.

use crate::api::{
    Assignment, Client, DEPTH_MAX, Dossier, End, Error, FarmId, GateStep, Key, LoanTerms, Task,
    digest, is_shallow,
};
use crate::worker::builds::{Builds, Executable};
use crate::worker::corpora::Corpora;
use crate::worker::executor::{Equipment, Executor, ExecutorSpec, PieceStream};
use crate::worker::idle::{IDLE_MAX, Idle, Kept};
use crate::worker::lease::Lease;
use crate::worker::lease_table::LeaseTable;
use crate::worker::memory;
use crate::worker::spool::Spool;
use reprise_driver::runner::BuildId;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A worker that fails at once must not use up leases as fast as it can ask for them.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// What earlier builds can make a core hold, as the plans of one task's seeds.
const EXPANDED_BYTES_MAX: usize = 256 << 20;
/// What a lease's terms take to send, apart from its job.
const TERMS_BYTES: usize = 256;

pub struct Core {
    pub client: Client,
    pub lease_table: Arc<LeaseTable>,
    pub builds: Arc<Builds>,
    pub corpora: Arc<Corpora>,
    pub spool: Arc<Spool>,
    pub idle: Arc<Idle<IdleExecutor>>,
    pub program: PathBuf,
    pub run_limit: Duration,
}

/// An executor between leases.
pub struct IdleExecutor {
    executor: Executor,
    pieces: PieceStream,
    build_id: BuildId,
    executable: Arc<Executable>,
}

impl Core {
    pub fn work(&self) -> ! {
        let (mut usual, mut kills) = (None, 0);
        loop {
            let assignment = self.lease_table.take(usual.take().as_ref(), IDLE_MAX);
            self.idle.end_old();
            let Some(assignment) = assignment else { continue };
            let (id, campaign) = (assignment.lease, assignment.campaign);
            let kept = self.idle.take(&assignment);
            let earlier_search = kept.as_ref().and_then(|kept| kept.search);
            let search = assignment.task.is_search().then_some(campaign).or(earlier_search);
            let takes_turns = assignment.search.turn.is_some();
            let ready =
                kept.map_or_else(|| self.prepare(&assignment.build_id), |kept| Ok(kept.executor));
            match ready.and_then(|ready| self.run(ready, assignment, &mut kills)) {
                Ok(executor) => {
                    let build = usual.insert(executor.build_id.clone()).clone();
                    let is_parked = takes_turns && memory::is_plentiful();
                    let bytes = is_parked.then(|| executor.executor.bytes());
                    let kept = Kept { executor, build, search, since: Instant::now() };
                    match bytes {
                        Some(bytes) => self.idle.park(kept, bytes),
                        None => self.idle.give_back(Some(kept)),
                    }
                }
                Err(end) => {
                    self.idle.give_back(None);
                    if let End::Failed(why) = &end {
                        tracing::warn!(lease = id.0, %campaign, why, "a lease failed");
                        std::thread::sleep(PAUSE_AFTER_FAILURE);
                    }
                    self.lease_table.with(id, |lease| lease.end(end));
                }
            }
        }
    }

    fn fetch(&self, build_id: &BuildId) -> Result<Arc<Executable>, End> {
        self.builds.get(build_id).map_err(|error| match error {
            Error::Unreachable(_) => {
                tracing::warn!(%error, build = build_id.short(), "cannot fetch a build");
                End::Done
            }
            error => End::Failed(format!("cannot get the build: {error}")),
        })
    }

    fn fetch_dossier(&self, campaign: FarmId, step: &GateStep) -> Result<Dossier, End> {
        self.client.dossier(campaign, step).map_err(|error| match error {
            Error::Unreachable(_) => End::Done,
            error => End::Failed(format!("cannot get the gate's results: {error}")),
        })
    }

    /// Also gives the other executable, which must be kept until the lease ends. A lease can do without
    /// its loan.
    fn equip(&self, it: &Assignment) -> Result<(Equipment, Option<Arc<Executable>>), End> {
        let (other_build, campaign) = (it.task.other_build().cloned(), Some(it.campaign));
        let other = other_build.as_ref().map(|id| self.fetch(id)).transpose()?;
        let dossier = match &it.task {
            Task::Gate { step, .. } => Some(Box::new(self.fetch_dossier(it.campaign, step)?)),
            _ => None,
        };
        let terms =
            LoanTerms { key: Key::random(), build: it.build_id.clone(), other_build, campaign };
        let is_open = it.task.borrows() && self.client.apart().open_loan(&terms).is_ok();
        let (loan, other_executable) =
            (is_open.then_some(terms.key), other.as_ref().map(|it| it.path()));
        let (farm, worker) = (self.client.address(), digest(self.spool.key.0.as_bytes()));
        Ok((Equipment { farm, worker, loan, other_executable, corpus: None, dossier }, other))
    }

    fn prepare(&self, build_id: &BuildId) -> Result<IdleExecutor, End> {
        let executable = self.fetch(build_id)?;
        let (build_id, run_limit) = (build_id.clone(), self.run_limit);
        let spec = ExecutorSpec { build_id, executable: executable.path(), run_limit };
        let (executor, pieces) = Executor::start(&self.program, &spec)
            .map_err(|error| End::Failed(format!("the worker cannot start a process: {error}")))?;
        Ok(IdleExecutor { executor, pieces, build_id: spec.build_id, executable })
    }

    /// Gives a task's recorded seeds the plans that they had on the builds that failed them. There may be
    /// many of those, so it has one at a time. The seeds of a build that is lost stay without plans.
    fn expand_seeds(&self, assignment: &mut Assignment) -> Result<(), End> {
        let (recorded, mut bytes) = (assignment.task.recorded_failures(), 0);
        let mut builds =
            BTreeSet::from_iter(recorded.iter().flat_map(|it| it.build_needed().cloned()));
        // The lease's own executor does that for its build.
        builds.remove(&assignment.build_id);
        for build in builds {
            if self.lease_table.with(assignment.lease, |lease| lease.has_ended()) != Some(false) {
                return Err(End::Done);
            }
            let mut origin = match self.prepare(&build) {
                Err(End::Failed(why)) => {
                    tracing::warn!(build = build.short(), why, "cannot expand recorded seeds");
                    continue;
                }
                origin => origin?,
            };
            let IdleExecutor { executor, pieces, .. } = &mut origin;
            let mut expand = |seed, profile: Option<&str>| {
                let (plan, size) =
                    executor.expand(pieces, seed, profile).ok_or("it gave no plan")?;
                bytes += size;
                let fits = bytes <= EXPANDED_BYTES_MAX && is_shallow(&plan, DEPTH_MAX);
                fits.then_some(plan).ok_or("its plans are too large")
            };
            let mut its = recorded.iter_mut().filter(|it| it.build_needed() == Some(&build));
            if let Err(why) = its.try_for_each(|it| it.expand(&mut expand)) {
                tracing::warn!(build = build.short(), why, "cannot expand recorded seeds");
            }
        }
        Ok(())
    }

    /// Runs a lease, and returns the executor if it can be used again. Otherwise it returns how the
    /// lease should end, in case it has not ended yet.
    fn run(
        &self,
        idle: IdleExecutor,
        mut assignment: Assignment,
        kills: &mut u32,
    ) -> Result<IdleExecutor, End> {
        self.expand_seeds(&mut assignment)?;
        let (IdleExecutor { mut executor, mut pieces, build_id, executable }, id) =
            (idle, assignment.lease);
        let (goal, terms) = (assignment.goal.clone(), assignment.terms.clone());
        let (equipment, _other_executable) = self.equip(&assignment)?;
        let corpus = assignment.search.corpus.as_ref().and_then(|name| self.corpora.get(name));
        let equipment = Equipment { corpus: corpus.as_ref().map(|it| it.path()), ..equipment };
        executor.assign(assignment, equipment);
        // If the lease has ended meanwhile the executor is dropped, and its reports end.
        self.lease_table.with(id, |lease| {
            if !lease.has_ended() {
                lease.run(executor);
            }
        });
        while let Some(mut sized) = pieces.next() {
            *kills = 0;
            let end = sized.piece.end.clone();
            sized.piece.terms = sized.piece.has_failure().then(|| terms.clone());
            if sized.piece.has_failure() {
                sized.bytes += TERMS_BYTES + terms.job.len();
                sized.files.push(self.spool.keep(sized.piece.clone(), &goal));
            }
            let mut loose = sized.files.clone();
            let executor = self.lease_table.with(id, |lease| {
                let executor = end.as_ref().and_then(|_| lease.release());
                // It may have been in the pipe when its lease ended.
                loose.retain(|_| lease.has_ended());
                lease.add(sized);
                executor
            });
            self.spool.set_aside(&loose);
            match (end, executor.flatten()) {
                (None, _) => {}
                (Some(end @ End::Failed(_)), _) | (Some(end), None) => return Err(end),
                (Some(_), Some(executor)) => {
                    return Ok(IdleExecutor { executor, pieces, build_id, executable });
                }
            }
        }
        let executor = self.lease_table.with(id, Lease::release).flatten();
        Err(executor.map_or(End::Done, |executor| executor.exit_reason(kills)))
    }
}
