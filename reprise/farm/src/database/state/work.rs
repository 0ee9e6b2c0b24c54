//! Workers, their leases, and jobs. A job is any work other than checking seeds, such as a shrink.

use super::{WorkerCounts, millis};
use crate::api::{FarmId, Piece, Repetition, SpotCheck};
use crate::database::sql::{Row, values};
use rangemap::RangeSet;
use reprise_driver::runner::{BisectStep, BuildId};
use reprise_driver::triage::FindingId;
use reprise_plan::{Failure, Plan, Seed, TraceHash};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// How long a job waits for another machine before it takes any.
const PLACEMENT_TIMEOUT: i64 = 30_000;
/// A worker repeats only the pieces that have not been acknowledged.
const PIECES_KEPT: usize = 128;

#[derive(Clone, Default, PartialEq)]
pub struct Worker {
    /// A digest of its token's number and its secret key.
    pub id: i64,
    pub seen: i64,
    pub name: String,
    pub machine: String,
    pub cores: u32,
    /// Those that the transaction adds to its row.
    pub seeds_checked: u64,
    pub trouble: String,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub worker: i64,
    pub campaign: FarmId,
    pub granted: i64,
    pub renewed: i64,
    /// When its worker last said that it had not begun, if its campaign has a time limit.
    #[serde(default)]
    pub waited_until: i64,
    /// The IDs of its latest pieces.
    pub pieces: Vec<u32>,
    /// The time that its owner has been charged for, beyond what its pieces took.
    pub prepaid: i64,
    pub work: Work,
    /// Those of its seeds that have not been counted.
    pub left: RangeSet<u64>,
    /// Whether it has had a failure, which its worker may send again.
    pub has_failures: bool,
    /// As in its latest piece.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub short_runs_left: Option<Duration>,
    /// As in its [`Search`](crate::api::Search).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    Seeds { start: u64, until: u64 },
    Job(u64),
}

/// Work other than seeds.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub campaign: FarmId,
    pub kind: JobKind,
    /// When it began to wait.
    pub since: i64,
    pub leased: bool,
    /// Where it had better not run: where its subject came from, or where it failed.
    pub avoid: Option<Origin>,
    /// The workers that have failed at it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub failed_on: BTreeSet<i64>,
    /// Grows with each failed attempt, until the job is given up.
    pub penalty: u32,
    /// If it is leased for shrinking, what it may use of its campaign's limits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<Duration>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobKind {
    Shrink(Seed),
    /// Make the short runs that a closed lease has left, for this much CPU time.
    ShortRuns(Duration),
    /// Check the short run with this ID, which a worker could not finish.
    Finish(Seed),
    /// Repeat a shrunk plan, which failed with this trace on this machine.
    Confirm(SpotCheck, String),
    /// Repeat a seed, which passed with this trace on this machine.
    Compare(SpotCheck, String),
    /// Make one machine's step of bisecting where its run differs from another machine's.
    Locate(Box<Mismatch>),
    /// Run the plan that this campaign had for this finding.
    Recheck(FarmId, FindingId),
    /// Draw the finding that has this example.
    Diagram(Seed),
    /// Get this seed's plan, which is the example of the failure type with this number.
    Expand(Seed, usize),
    /// Help the borrower of the loan that has this key and this second build.
    Run(String, Option<BuildId>),
    /// Make the comparison that has this job's campaign.
    Judge,
    /// Complete a gate's goal.
    Prepare,
    /// Give a gate's verdict, which holds only while its [grouping input](super::Progress::grouping_input)
    /// is this.
    Conclude([u64; 4]),
    /// Find the lines that some of the campaign's runs reach.
    Cover,
}

/// A seed that had different traces on two machines.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mismatch {
    pub seed: Seed,
    pub plan: Plan,
    /// The machine that makes the next step comes first.
    pub sides: [Side; 2],
    /// The latest answer of either machine.
    pub bisect_step: Option<BisectStep>,
    pub rounds: u32,
}

/// How a seed ran on one machine.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Side {
    pub machine: String,
    pub trace_hash: TraceHash,
    /// Whether it passed, or how it failed, in words.
    pub ending: String,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    worker: i64,
    machine: String,
}

impl Work {
    /// All of its seeds.
    pub fn seeds(self) -> Range<u64> {
        if let Work::Seeds { start, until } = self { start..until } else { 0..0 }
    }
}

impl Lease {
    pub fn new(worker: i64, campaign: FarmId, work: Work, now: i64, prepaid: i64) -> Lease {
        let left = RangeSet::from_iter(Some(work.seeds()).filter(|it| !it.is_empty()));
        let (granted, renewed, (waited_until, pieces, has_failures, short_runs_left)) =
            (now, now, Default::default());
        Lease {
            worker,
            campaign,
            granted,
            renewed,
            waited_until,
            pieces,
            prepaid,
            work,
            left,
            has_failures,
            short_runs_left,
            turn: None,
        }
    }

    /// The seed that is likely to be under way.
    pub fn next_seed(&self) -> Option<u64> {
        self.left.first().map(|seeds| seeds.start)
    }

    pub fn seeds_counted(&self) -> u64 {
        let Range { start, end } = self.work.seeds();
        end - start - self.left.iter().map(|seeds| seeds.end - seeds.start).sum::<u64>()
    }

    /// Notes that a piece has come, and says whether that is for the first time.
    pub fn note(&mut self, piece: &Piece) -> bool {
        self.has_failures |= piece.has_failure();
        let is_new = !self.pieces.contains(&piece.id);
        if is_new {
            self.pieces.push(piece.id);
            self.short_runs_left = Some(piece.short_runs_left);
        }
        self.pieces.drain(..self.pieces.len().saturating_sub(PIECES_KEPT));
        is_new
    }
}

impl Mismatch {
    /// Between a pass on the `first` machine and its repetition on the `second`, if they differ.
    pub fn of(
        pass: SpotCheck,
        first: &str,
        repetition: &Repetition,
        second: &str,
    ) -> Option<Mismatch> {
        let plan = repetition.plan.clone().filter(|_| repetition.differs_from(pass))?;
        let side = |machine: &str, trace_hash, failure: Option<&Failure>| {
            let ending = failure.map_or("it passed", |it| &it.summary).into();
            Side { machine: machine.into(), trace_hash, ending }
        };
        let sides = [
            side(first, pass.trace_hash, None),
            side(second, repetition.trace_hash, repetition.failure.as_ref()),
        ];
        Some(Mismatch { seed: pass.seed, plan, sides, bisect_step: None, rounds: 0 })
    }
}

impl Worker {
    pub fn row(&self) -> Row {
        let Worker { id, seen, name, machine, cores, seeds_checked, trouble } = self;
        values![*id, *seen, &**name, &**machine, *cores, *seeds_checked, &**trouble]
    }

    pub fn origin(&self) -> Origin {
        Origin { worker: self.id, machine: self.machine.clone() }
    }
}

impl Job {
    /// Whether it may hold a core for minutes.
    pub fn is_long(&self) -> bool {
        matches!(self.kind, JobKind::Shrink(_) | JobKind::Judge)
    }

    /// Whether it is a part of its campaign's search, and so is served as seeds are.
    pub fn is_search(&self) -> bool {
        matches!(self.kind, JobKind::ShortRuns(_))
    }

    /// What it is taken to cost, until it has been done.
    pub fn expected(&self) -> i64 {
        match self.kind {
            JobKind::ShortRuns(cpu) => millis(cpu).min(10_000),
            _ if self.is_long() => 10_000,
            _ => 1_000,
        }
    }

    /// Whether its campaign's results may depend on it.
    pub fn is_awaited(&self) -> bool {
        !matches!(
            self.kind,
            JobKind::Diagram(_) | JobKind::Run(..) | JobKind::Conclude(_) | JobKind::Cover
        )
    }

    /// Whether it can be done before its campaign's goal is complete.
    pub fn is_preparation(&self) -> bool {
        matches!(self.kind, JobKind::Prepare | JobKind::Run(..))
    }

    pub fn has_waited(&self, now: i64) -> bool {
        now - self.since >= PLACEMENT_TIMEOUT
    }

    pub fn has_failed_on_all(&self, worker_counts: WorkerCounts) -> bool {
        self.failed_on.len() as u64 >= worker_counts.workers
    }

    /// Whether a worker is on the machine that it needs, or as far from what it avoids as this
    /// farm allows.
    pub fn suits(&self, worker: &Worker, worker_counts: WorkerCounts) -> bool {
        if let JobKind::Locate(mismatch) = &self.kind {
            return mismatch.sides[0].machine == worker.machine;
        }
        if !self.has_failed_on_all(worker_counts) && self.failed_on.contains(&worker.id) {
            return false;
        }
        self.avoid.as_ref().is_none_or(|avoid| match worker_counts {
            WorkerCounts { machines: 2.., .. } => avoid.machine != worker.machine,
            WorkerCounts { workers: 2.., .. } => avoid.worker != worker.id,
            _ => true,
        })
    }
}
