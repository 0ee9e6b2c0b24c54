//! The protocol between workers and coordinators.
//!
//! A *lease* gives one worker some work, such as checking a range of seeds, for as long as it keeps
//! renewing the lease. Its results come in [`Piece`]s. Each stands by itself, so it may be late,
//! repeated or out of order.
//!
//! A worker has one request, the [`Exchange`], which renews its leases, carries its pieces and
//! asks for more work. It makes one at a time: when [`ExchangeReply::again_in`] has passed, or
//! sooner if a lease has ended, a seed has failed or a core is about to be idle.

use crate::api::{
    Acknowledgement, Comparison, Conclusion, CoverPart, FailureName, FarmId, GateStep, Key,
    LeaseId, LeaseTerms, Lines, Mark, Presence, Version,
};
use reprise_campaign::guided::Entry;
use reprise_campaign::recheck::RecordedFailures;
use reprise_campaign::{Batch, Finding, Goal, RecheckTask, SeedRange};
use reprise_driver::runner::{BisectStep, BuildId, Limits};
use reprise_driver::triage::FailureType;
use reprise_plan::{Failure, Plan, Seed, Shares, TraceHash};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Shrinking that has taken this long settles for what it has. It is real time, since a build may
/// lie about its CPU time.
pub(crate) const SHRINKING_MAX: Duration = Duration::from_secs(150);

/// When seeds keep failing, their pieces are sent no more often than this.
pub(crate) const FAILURE_SEND_INTERVAL: Duration = Duration::from_secs(1);
/// A failure has usually been acknowledged by then. If not, a heartbeat names it.
pub(crate) const NAME_AFTER: Duration = Duration::from_millis(1500);
/// The least time between heartbeats.
pub(crate) const HEARTBEAT_GAP: Duration = Duration::from_millis(250);

/// A worker's request: its heartbeat, its results, and how much more work it wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// Who it is. Leases belong to this secret, so workers may share a token.
    pub key: Key,
    /// What people call it.
    pub name: String,
    /// Its machine. Results are confirmed on another.
    pub machine: String,
    /// How many leases it runs at once.
    pub cores: u32,
    /// How many more leases it wants.
    pub want: u32,
    /// Whether it is stopping, so that no work should wait for it. If it also has no lease, failure
    /// or piece, it has gone, and its leases are closed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leaving: bool,
    /// Every lease that it has: waiting, running, or with pieces not yet acknowledged.
    pub holding: Vec<LeaseId>,
    /// Those of them that have not begun to run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting: Vec<LeaseId>,
    /// Failures that it has seen, and that are not in `pieces`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failures: Vec<FailureName>,
    /// The marks of the acknowledged failures that it still keeps.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub marks: Vec<Mark>,
    /// The builds that it need not fetch, the latest used first, and at most 256.
    pub builds: Vec<BuildId>,
    /// The campaigns whose searches it has kept since their last turns, and can go on with at once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub searches: Vec<FarmId>,
    /// The corpora that it is using, and [until when](News::until) it has their additions.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub corpora: BTreeMap<String, i64>,
    /// Results. Once sent, a piece is resent unchanged until a reply acknowledges it.
    pub pieces: Vec<Piece>,
}

impl Exchange {
    /// That of a new worker, which has nothing to say.
    pub fn new(name: String, machine: String, cores: u32) -> Exchange {
        let (key, (want, leaving, holding, failures, builds, corpora, pieces)) =
            (Key::random(), Default::default());
        Exchange {
            key,
            name,
            machine,
            cores,
            want,
            leaving,
            holding,
            waiting: Vec::new(),
            failures,
            marks: Vec::new(),
            builds,
            searches: Vec::new(),
            corpora,
            pieces,
        }
    }

    /// The same from the worker with this key, which is dead if it is another.
    pub(crate) fn on_behalf_of(&self, key: Key) -> Exchange {
        Exchange { leaving: key != self.key, key, ..self.clone() }
    }

    /// Whether it is the last that its worker has to say.
    pub(crate) fn is_farewell(&self) -> bool {
        self.leaving
            && self.holding.is_empty()
            && self.failures.is_empty()
            && self.pieces.is_empty()
    }

    /// Whether `holding` is complete. A heartbeat, or a delivery from a spool, leaves it empty.
    pub(crate) fn lists_all_leases(&self) -> bool {
        self.want > 0 || self.is_farewell()
    }
}

/// The answer to an [`Exchange`]. All of its pieces are durably recorded, apart from those of the
/// [unrecorded](ExchangeReply::unrecorded) leases, unless a mark is
/// [forgotten](ExchangeReply::forgotten).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExchangeReply {
    /// The coordinator's.
    pub version: Version,
    /// New leases. One whose first announcement was lost is announced again.
    pub assignments: Vec<Assignment>,
    /// Leases to end as [`End::Done`] as soon as the run under way, if any, has its result.
    pub drain: Vec<LeaseId>,
    /// Leases that are not open: ended, cancelled or reissued. Kill their runs, and send only
    /// those of their pieces that [still matter](Piece::matters_if_late), and the last.
    pub withdrawn: Vec<LeaseId>,
    /// Leases whose failures could not be recorded, since the farm knows of no such work of this
    /// worker's. Keep those pieces.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unrecorded: Vec<LeaseId>,
    /// One for each lease whose failures are recorded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub acknowledgements: Vec<Acknowledgement>,
    /// The exchange's marks that the database lacks. Send their failures again. If there are any,
    /// nothing else has been done, so that no lease ends before those failures have been named.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forgotten: Vec<Mark>,
    /// A mark to show from now on, in place of all the exchange's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<Mark>,
    /// What the exchange's corpora lack.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub news: Vec<News>,
    /// When to make the next exchange, at the latest.
    pub again_in: Duration,
}

impl ExchangeReply {
    /// That of a lease, if all the failures that the exchange has carried for it are on record.
    pub fn acknowledgement(&self, lease: LeaseId) -> Option<&Acknowledgement> {
        let found = self.acknowledgements.iter().find(|acknowledged| acknowledged.lease == lease);
        found.filter(|_| !self.unrecorded.contains(&lease))
    }
}

/// A lease: work for one core.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// Its number.
    pub lease: LeaseId,
    /// Whose work it is.
    pub campaign: FarmId,
    /// What its failures are to carry.
    pub terms: LeaseTerms,
    /// The build to run.
    pub build_id: BuildId,
    /// What gives seeds their meaning. Its limits are for the coordinator to mind.
    pub goal: Goal,
    /// What each run may use. The canary's are too tight for any build.
    pub limits: Limits,
    /// What to do.
    pub task: Task,
    /// If the task is to shrink a failure that is not one of the goal's seeds, its plan.
    pub plan: Option<Box<Plan>>,
    /// If the task is to shrink, what it may use of the goal's limits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<Duration>,
    /// How its short runs are to go, if the task is seeds.
    pub search: Search,
    /// How long that should take, so that the next lease can be asked for in time.
    pub expected: Duration,
}

/// One core's part in a guided search.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Search {
    /// The name of its corpus, if the goal shares one.
    pub corpus: Option<String>,
    /// How many entries it may add to that in a second. The larger the farm, the fewer.
    pub room: usize,
    /// It replays one in so many of the plans that have not run on this build. Other cores do the rest.
    pub replays_one_in: u32,
    /// The short runs that a core makes before its first seed of the campaign.
    pub head_start: Duration,
    /// Whether its campaign has only a few cores, and keeps this one's place when the lease ends. No
    /// other lease should be lined up behind it then.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_its_core: bool,
    /// If the farm has more users than cores, the time after which the lease is to end. Its search is then
    /// worth keeping until its next turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn: Option<Duration>,
    /// Failure types of which a standing hunt has enough short runs, by their digests. One in so many
    /// more is sent, and the rest are only counted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sampled: Vec<(i64, u64)>,
}

/// Additions to a corpus.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    /// The corpus's name.
    pub name: String,
    /// The farm's time of the last.
    pub until: i64,
    /// [`CorpusPart`]s as lines of JSON, in zstd and then base64.
    pub packed: String,
}

/// Some entries of a corpus, on their way to or from a farm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CorpusPart {
    /// The corpus's [name](Goal::corpus_name).
    pub name: String,
    /// The share of runs that each of the search's mutation strategies had earned.
    pub shares: Shares,
    /// The entries.
    pub entries: Vec<Entry>,
}

impl CorpusPart {
    /// An empty part.
    pub fn new(name: String) -> CorpusPart {
        CorpusPart { name, shares: Shares::new(), entries: Vec::new() }
    }
}

/// The work of a lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    /// [`Goal::check`] these seeds in order, each with the short runs that the goal's mode adds.
    Seeds {
        /// The seeds.
        seeds: SeedRange,
        /// The failure types for which [`Piece::plans`] need have nothing.
        known: Vec<FailureType>,
    },
    /// Make short runs for this much CPU time, which an earlier lease has left unspent.
    ShortRuns(Duration),
    /// Check this plan, which is another lease's [`Piece::unfinished`].
    Finish(Box<Plan>),
    /// Shrink this seed. The answer is one of [`Batch::analyses`], with [`Piece::spot_check`]
    /// from the check of the shrunk plan.
    Shrink(Seed),
    /// Check again what another machine did. The answer is [`End::Repeated`].
    Repeat {
        /// The seed to check, if there is no plan, and the hash that it had.
        spot_check: SpotCheck,
        /// The plan to check.
        plan: Option<Box<Plan>>,
    },
    /// Make one step of bisecting where this plan's run differs between two machines. The answer is
    /// [`End::Located`].
    Locate {
        /// The plan.
        plan: Box<Plan>,
        /// The hash that its run had on the machine that is to make this step.
        trace_hash: TraceHash,
        /// The other machine's latest answer.
        bisect_step: Option<BisectStep>,
    },
    /// Run another build's finding. The answer is in [`Batch::rechecks`].
    Recheck(Box<RecheckTask>),
    /// Draw this finding's page. The answer is [`End::Drawn`].
    Diagram(Box<Finding>),
    /// Make this seed's [`Goal::plan`]. The answer is [`End::Expanded`].
    Expand(Seed),
    /// Run the plans that the borrower of a loan orders.
    Run {
        /// The [loan](super::LoanTerms)'s key.
        loan: Key,
        /// Its second build.
        other_build: Option<BuildId>,
    },
    /// Judge whether another build has the bug of this build's finding. The answer is [`End::Judged`].
    Judge(Box<Comparison>),
    /// Take a step of a gate.
    Gate {
        /// The step.
        step: GateStep,
        /// The goal's base.
        base: Option<BuildId>,
    },
    /// Find the lines that some of the campaign's runs reach. The answer is [`End::Covered`].
    Cover(Box<CoverPart>),
}

impl Task {
    /// The build that it needs besides its campaign's.
    pub fn other_build(&self) -> Option<&BuildId> {
        match self {
            Task::Run { other_build, .. } | Task::Gate { base: other_build, .. } => {
                other_build.as_ref()
            }
            Task::Judge(comparison) => Some(&comparison.other_build),
            _ => None,
        }
    }

    /// The recorded failures that it is to run again.
    pub(crate) fn recorded_failures(&mut self) -> &mut [RecordedFailures] {
        match self {
            Task::Recheck(task) => &mut task.sample,
            Task::Judge(comparison) => &mut comparison.finding.sample,
            _ => &mut [],
        }
    }

    /// The CPU time of the short runs that it is owed from the start.
    pub fn short_runs(&self) -> Duration {
        if let Task::ShortRuns(cpu) = self { *cpu } else { Duration::ZERO }
    }

    /// Whether it is a part of its campaign's search.
    pub fn is_search(&self) -> bool {
        matches!(self, Task::Seeds { .. } | Task::ShortRuns(_))
    }

    /// Whether it has use for more cores than its own.
    pub fn borrows(&self) -> bool {
        matches!(self, Task::Shrink(_) | Task::Judge(_) | Task::Gate { .. })
    }
}

/// Some results of a lease, which are recorded together or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The lease.
    pub lease: LeaseId,
    /// The lease's, if the piece has a failure. A spool of an earlier version has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<LeaseTerms>,
    /// Random, so that the cost of a piece with no seeds is counted only once.
    pub id: u32,
    /// The results. Its seeds are one range. Its tally has their CPU time, or the
    /// task's, and as `elapsed` the real time for which they held the core.
    pub batch: Batch,
    /// The [`Goal::plan`] of each of the batch's examples, unless its failure type is known or the
    /// batch has the plan.
    pub plans: BTreeMap<Seed, Plan>,
    /// One of the batch's passes, if it has any, which may be repeated on another machine.
    pub spot_check: Option<SpotCheck>,
    /// What the lease's search has to add to the farm's corpus. It may be lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub corpus: Option<CorpusPart>,
    /// The CPU time of the short runs that its lease has yet to make. What is left when the lease
    /// closes is leased again.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub short_runs_left: Duration,
    /// How the lease ends, if this is its last piece.
    pub end: Option<End>,
    /// If the lease was cut short, the seed that was under way. With [`End::Failed`], that seed may
    /// be to blame.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stopped_at: Option<Seed>,
    /// With [`End::Failed`], the plan of the short run that was under way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfinished: Option<Box<Plan>>,
    /// With [`End::Failed`], whether the worker could not even start the build, so that the task is
    /// not to blame.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_began: bool,
}

impl Piece {
    /// The plan of one of its failures, if it has that.
    pub fn plan_of(&self, seed: Seed) -> Option<&Plan> {
        self.batch.plans.get(&seed).or_else(|| self.plans.get(&seed))
    }

    /// Whether it has a failure, a recheck that shows one, or a repetition that differs. That may
    /// never happen again, so the piece must not be lost.
    pub fn has_failure(&self) -> bool {
        let differs = matches!(&self.end, Some(End::Repeated(it)) if it.plan.is_some());
        let fails_again = self.batch.rechecks.iter().any(|it| !it.remaining.is_empty());
        differs || fails_again || !self.batch.failures.is_empty()
    }

    /// Whether it is worth sending after its lease has closed. A pass is, since another run of its
    /// seed may fail.
    pub fn matters_if_late(&self) -> bool {
        self.has_failure() || !self.batch.checked.is_empty()
    }

    /// A piece with nothing in it yet.
    pub fn new(lease: LeaseId) -> Piece {
        let (batch, plans, spot_check, corpus, short_runs_left, end, stopped_at) =
            Default::default();
        Piece {
            lease,
            terms: None,
            id: fastrand::u32(..),
            batch,
            plans,
            spot_check,
            corpus,
            short_runs_left,
            end,
            stopped_at,
            unfinished: None,
            never_began: false,
        }
    }
}

/// A run's trace hash on one machine, which another machine is to reproduce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpotCheck {
    /// The seed that it came from.
    pub seed: Seed,
    /// The hash of its trace.
    pub trace_hash: TraceHash,
}

/// How a lease ends. Whatever it has left undone is issued again.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// The worker has done as much as it will, which may be nothing.
    Done,
    /// The build could not be run, for this reason. The fault may be the build's or the worker's.
    Failed(String),
    /// The answer to [`Task::Repeat`].
    Repeated(Box<Repetition>),
    /// The answer to [`Task::Locate`]. There is none if the run had another hash this time.
    Located(Option<BisectStep>),
    /// The answer to [`Task::Diagram`]: a page of HTML that stands alone.
    Drawn(String),
    /// The answer to [`Task::Expand`].
    Expanded(Box<Plan>),
    /// A [`Task::Run`] has had its turn, and is still wanted.
    Yielded,
    /// The answer to [`Task::Judge`].
    Judged(Presence),
    /// The answer to [`GateStep::Prepare`].
    Prepared(Box<Goal>),
    /// The answer to [`GateStep::Compare`].
    Concluded(Box<Conclusion>),
    /// The answer to [`Task::Cover`].
    Covered(Box<Lines>),
}

/// What a second machine saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repetition {
    /// The hash of its trace.
    pub trace_hash: TraceHash,
    /// How it failed, if it did.
    pub failure: Option<Failure>,
    /// The plan that was run. It is there only if the run did not repeat the first machine's.
    pub plan: Option<Plan>,
}

impl Repetition {
    /// Whether it did not repeat this pass.
    pub fn differs_from(&self, pass: SpotCheck) -> bool {
        self.trace_hash != pass.trace_hash || self.failure.is_some()
    }

    /// Whether it repeated this failure.
    pub fn confirms(&self, failure: SpotCheck) -> bool {
        self.trace_hash == failure.trace_hash && self.failure.is_some()
    }
}
