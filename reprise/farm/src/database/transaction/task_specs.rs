//! Builds the [`Assignment`] that describes each new lease to its worker.
//!
//! This decides nothing, so its queries are sent with the commit, and the assignments are put
//! together after the lock is released.

use super::Transaction;
use crate::api::{Assignment, FarmId, Key, LeaseId, LeaseTerms, Priority, Search, Task};
use crate::database::Error;
use crate::database::sql::{Json, Later, values};
use crate::database::state::{JobKind, Lease, Progress, Work, span};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::Limits;
use reprise_driver::triage::FailureType;
use reprise_plan::Plan;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// All cores together may add about this many entries to corpora in a second.
const CORPUS_ENTRIES_A_SECOND: u64 = 3_200;
const CORPUS_ROOM_MAX: u64 = 64;
/// An easy bug costs short runs less than this, and far less than a seed.
const HEAD_START_MIN: Duration = Duration::from_secs(1);
/// About the short runs that follow each seed of a large system.
const HEAD_START_MAX: Duration = Duration::from_secs(12);
/// A reply takes no more jobs once it has this much of their plans and findings.
const SUBJECT_BYTES_MAX: usize = 16 << 20;

/// What a transaction knows of a lease without asking.
struct Outline {
    campaign: FarmId,
    terms: LeaseTerms,
    limits: Limits,
    expected: Duration,
    work: Work,
    kind: Option<JobKind>,
    allowance: Option<Duration>,
    system: String,
    search: Search,
}

pub(in crate::database) struct TaskSpecQueries {
    outlines: BTreeMap<LeaseId, Outline>,
    goals: Later<(FarmId, Json<Goal>)>,
    failure_types: Later<(FarmId, Json<FailureType>)>,
    subjects: Later<(u64, String)>,
    plans: Vec<(LeaseId, Later<Json<Plan>>)>,
}

pub(in crate::database) struct TaskSpecs {
    outlines: BTreeMap<LeaseId, Outline>,
    /// Each campaign's whole goal, and its failure types.
    campaigns: BTreeMap<FarmId, (Goal, Vec<FailureType>)>,
    /// The plan or finding that each job is about, as JSON.
    subjects: BTreeMap<u64, String>,
    /// The plans of the short runs that are to be shrunk.
    plans: BTreeMap<LeaseId, Plan>,
}

impl Transaction<'_> {
    pub(in crate::database) fn query_task_specs<'a>(
        &mut self,
        leases: impl Iterator<Item = &'a LeaseId>,
    ) -> TaskSpecQueries {
        let outlines: BTreeMap<_, _> = leases.map(|&id| (id, self.outline(id))).collect();
        let campaigns: BTreeSet<_> = outlines.values().map(|it| i64::from(it.campaign.0)).collect();
        let campaigns = Vec::from_iter(campaigns);
        let job =
            |it: &Outline| if let Work::Job(id) = it.work { Some(id.cast_signed()) } else { None };
        let jobs: Vec<_> = outlines.values().filter_map(job).collect();
        let goals = "SELECT id, goal FROM campaigns WHERE id = ANY($1)";
        // Workers are told of these only to save them from sending plans.
        let failure_types = "SELECT campaign, failure_type FROM failure_types
             WHERE campaign = ANY($1) AND number < 256 AND length(failure_type) < 1000";
        let mut plans = Vec::new();
        for (&lease, outline) in &outlines {
            if let Some(JobKind::Shrink(seed)) = outline.kind {
                let query = "SELECT plan FROM plans WHERE campaign = $1 AND seed = $2";
                plans.push((lease, self.sql.later(query, values![outline.campaign, seed])));
            }
        }
        TaskSpecQueries {
            outlines,
            plans,
            goals: self.sql.later(goals, values![campaigns.clone()]),
            failure_types: self.sql.later(failure_types, values![campaigns]),
            subjects: self
                .sql
                .later("SELECT id, subject FROM jobs WHERE id = ANY($1)", values![jobs]),
        }
    }

    fn outline(&self, id: LeaseId) -> Outline {
        let lease = &self.leases[&id];
        let progress = &self.campaigns[&lease.campaign];
        let mut limits = Limits::default();
        if progress.priority == Priority::Canary {
            limits.memory_bytes = 1;
        }
        let (expected, job) = match lease.work {
            Work::Seeds { start, until } => (progress.time_for(until - start), None),
            Work::Job(job) => (span(lease.prepaid), Some(&self.jobs[&job])),
        };
        let (kind, allowance) = (job.map(|it| it.kind.clone()), job.and_then(|it| it.allowance));
        let (campaign, terms, work) = (lease.campaign, self.terms_of(lease), lease.work);
        let (system, search) = (progress.system.clone(), self.search(progress, lease));
        Outline { campaign, terms, limits, expected, work, kind, allowance, system, search }
    }

    /// A hunt for the first failure starts on all cores at once. Their first seeds are spread out, so
    /// that short runs have their usual share from the start.
    fn search(&self, progress: &Progress, &Lease { work, turn, .. }: &Lease) -> Search {
        let goal = &progress.goal;
        let place = match work {
            Work::Seeds { start, .. } => Some(start - goal.seeds.numbers().start),
            Work::Job(id) if self.jobs[&id].is_search() => None,
            Work::Job(id) if self.jobs[&id].kind == JobKind::Cover => {
                return Search { corpus: progress.corpus.clone(), ..Search::default() };
            }
            Work::Job(_) => return Search::default(),
        };
        let limits =
            goal.budget.map(|it| it / self.cores() as u32).into_iter().chain(goal.time_limit);
        let latest = limits.map(|it| it / 4).fold(HEAD_START_MAX, Duration::min);
        let head_start = match place.filter(|_| goal.first && goal.mode == Mode::Mixed) {
            None => Duration::ZERO,
            Some(0..4) => HEAD_START_MIN,
            Some(_) => latest.mul_f64(fastrand::f64()),
        };
        Search {
            corpus: progress.corpus.clone(),
            room: (CORPUS_ENTRIES_A_SECOND / self.cores()).clamp(1, CORPUS_ROOM_MAX) as usize,
            replays_one_in: progress.leases as u32,
            head_start,
            // Otherwise it has room for a second lease behind each core's.
            keeps_its_core: turn.is_none()
                && progress.width().is_some_and(|width| width < 2 * self.cores()),
            turn,
            sampled: progress.sampled(),
        }
    }
}

impl TaskSpecQueries {
    pub fn read(self) -> Result<TaskSpecs, Error> {
        let goals = self.goals.rows()?.into_iter();
        let mut campaigns: BTreeMap<_, _> =
            goals.map(|(id, Json(goal))| (id, (goal, Vec::new()))).collect();
        for (id, Json(failure_type)) in self.failure_types.rows()? {
            campaigns.entry(id).and_modify(|(_, failure_types)| failure_types.push(failure_type));
        }
        let subjects = self.subjects.rows()?.into_iter().collect();
        let mut plans = BTreeMap::new();
        for (lease, plan) in self.plans {
            plans.extend(plan.rows()?.into_iter().map(|Json(plan)| (lease, plan)));
        }
        Ok(TaskSpecs { outlines: self.outlines, campaigns, subjects, plans })
    }
}

impl TaskSpecs {
    /// A lease's assignment, unless the reply has no room for it. Its worker is then told when it next
    /// asks, as it is after a lost reply. `bytes` counts what the reply holds.
    pub fn assign(&self, lease: LeaseId, bytes: &mut usize) -> Result<Option<Assignment>, Error> {
        let has_room = *bytes < SUBJECT_BYTES_MAX;
        if let Work::Job(job) = self.outlines[&lease].work {
            *bytes += self.subjects.get(&job).map_or(0, String::len);
        }
        has_room.then(|| self.assignment(lease)).transpose()
    }

    fn assignment(&self, lease: LeaseId) -> Result<Assignment, Error> {
        let Outline {
            campaign,
            ref terms,
            limits,
            expected,
            work,
            ref kind,
            allowance,
            ref system,
            ref search,
        } = self.outlines[&lease];
        let (goal, known) = &self.campaigns[&campaign];
        let task = match work {
            Work::Seeds { start, until } => {
                let seeds = SeedRange::new(start, until).expect("a lease has seeds");
                Task::Seeds { seeds, known: known.clone() }
            }
            Work::Job(job) => match *kind.as_ref().expect("a job has one") {
                JobKind::Shrink(seed) => Task::Shrink(seed),
                JobKind::ShortRuns(cpu) => Task::ShortRuns(cpu),
                JobKind::Finish(_) => Task::Finish(self.subject(job)?),
                JobKind::Compare(spot_check, _) => Task::Repeat { spot_check, plan: None },
                JobKind::Confirm(spot_check, _) => {
                    Task::Repeat { spot_check, plan: self.subject(job)? }
                }
                JobKind::Locate(ref mismatch) => Task::Locate {
                    plan: Box::new(mismatch.plan.clone()),
                    trace_hash: mismatch.sides[0].trace_hash,
                    bisect_step: mismatch.bisect_step.clone(),
                },
                JobKind::Recheck(..) => Task::Recheck(self.subject(job)?),
                JobKind::Judge => Task::Judge(self.subject(job)?),
                JobKind::Prepare | JobKind::Conclude(_) => {
                    Task::Gate { step: self.subject(job)?, base: goal.base.clone() }
                }
                JobKind::Cover => Task::Cover(self.subject(job)?),
                JobKind::Diagram(_) => Task::Diagram(self.subject(job)?),
                JobKind::Expand(seed, _) => Task::Expand(seed),
                JobKind::Run(ref loan, ref other_build) => {
                    Task::Run { loan: Key(loan.clone()), other_build: other_build.clone() }
                }
            },
        };
        // A coordinator never parses a profile. One that is nested deeply would overflow its stack.
        let mut search = search.clone();
        if goal.profile.is_none() && (task.is_search() || matches!(task, Task::Cover(_))) {
            search.corpus = goal.corpus_name(system);
        }
        let (build_id, goal) = (terms.build.clone(), goal.clone());
        let plan = match (self.plans.get(&lease), work, &task) {
            (Some(plan), ..) => Some(Box::new(plan.clone())),
            // A failure that only a recheck has shown is the subject of its job.
            (None, Work::Job(job), Task::Shrink(_)) => self.subject(job)?,
            (None, ..) => None,
        };
        Ok(Assignment {
            lease,
            campaign,
            terms: terms.clone(),
            build_id,
            goal,
            limits,
            task,
            plan,
            allowance,
            search,
            expected,
        })
    }

    fn subject<T: DeserializeOwned>(&self, job: u64) -> Result<T, Error> {
        let subject = self.subjects.get(&job).and_then(|it| serde_json::from_str(it).ok());
        subject.ok_or_else(|| Error::Inconsistent(format!("job {job} has no readable subject")))
    }
}
