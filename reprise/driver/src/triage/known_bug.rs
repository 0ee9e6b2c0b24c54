//! Tells whether a failure is due to a known bug, or to another that has the same symptom.
//!
//! A long run meets most kinds of fault and most probes by chance, so looking at it says little. The
//! test is an experiment: the plan is run again without any fault like those that the known bug
//! needs. If the symptom is still there, that bug did not cause it. This also shows a rare bug in a
//! run in which the known one came first. See journal/ignoring-a-bug.md.

use crate::runner::Run;
use crate::triage::failed_run::probes;
use crate::triage::parallel::run_all;
use crate::triage::shrink::is_runaway;
use crate::triage::vary::vary;
use crate::triage::{FailureType, Oracle, ShrunkFailure, TriageError, Wording};
use reprise_plan::{Action, Catalog, FailureKind, Fault, FaultKind, Plan};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// A check that puts data in its words may have any number of wordings.
const WORDINGS_MAX: usize = 8;
/// Another kind of fault is tried in so many rounds of runs, or for about a second's events.
const STAND_IN_ROUNDS: usize = 8;
const ROUND: usize = 16;
const STAND_IN_EVENTS_MAX: u64 = 1_500_000;
/// A single failure among those could well be another bug's.
const STAND_IN_FAILURES_MIN: usize = 2;

/// What every failure of one bug has, besides its symptom. It holds no plan, so it is small, and does
/// not depend on a build's schedule. By default nothing is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBug {
    /// The ways in which it is reported. Empty if there are too many to go by.
    wordings: Vec<Wording>,
    /// The faults that it needs.
    faults: BTreeSet<FaultFamily>,
    /// The probes that it always reaches, and that a run without faults does not. Some belong only to
    /// one way of reaching it, so a failure that misses them is doubtful, but may be no other bug.
    probes: BTreeSet<String>,
}

/// Kinds of fault that can often stand in for one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FaultFamily {
    Restart,
    Stall,
    Network,
    Storage,
    Clock,
    Buggify,
}

/// What [`KnownBug::examine`] makes of a plan.
#[derive(Debug)]
pub enum Likeness {
    /// It does not fail with the symptom.
    NotShown,
    /// Nothing tells its failure from the known bug's.
    Same,
    /// Too little is known of the bug to tell, or the failure misses most of its probes.
    Undecided,
    /// It shows another bug, as it is or with fewer faults.
    Other(Box<Witness>),
}

/// A failure that has a known bug's symptom, and another cause.
#[derive(Debug)]
pub struct Witness {
    /// Its plan.
    pub plan: Plan,
    /// Its run.
    pub run: Run,
    /// What tells it from the known bug, such as "it needs no network fault".
    pub difference: String,
}

impl KnownBug {
    /// Runs a finding's plan and variations, to learn what its bug looks like on the oracle's build.
    ///
    /// Other faults that lead to it are sought on `stand_ins`, if that is given. A common second bug
    /// there would pass for this one, so it should be the build that is least likely to have one.
    pub fn learn(
        oracle: &dyn Oracle,
        stand_ins: Option<&dyn Oracle>,
        known: &ShrunkFailure,
    ) -> Result<KnownBug, TriageError> {
        let (failure_type, catalog) = (FailureType::of(&known.failure), oracle.catalog());
        if !KnownBug::can_learn(&failure_type) {
            return Ok(KnownBug::default());
        }
        let plans = [known.plan.clone()].into_iter().chain(known.variations.plans(catalog));
        let Trials { failing, .. } = Trials::run(oracle, plans.collect(), &failure_type)?;
        let (plans, runs): (Vec<_>, Vec<_>) = failing.into_iter().unzip();

        let mut bug = KnownBug::default();
        let failures = runs.iter().filter_map(|run| run.failure.as_ref());
        for wording in [&known.failure].into_iter().chain(failures).map(Wording::of) {
            if bug.wordings.iter().all(|it| it.differs_from(&wording)) {
                bug.wordings.push(wording);
            }
        }
        if bug.wordings.len() > WORDINGS_MAX {
            bug.wordings.clear();
        }
        bug.faults = FaultFamily::all_in(&known.plan);
        let parents = if plans.is_empty() { std::slice::from_ref(&known.plan) } else { &plans };
        let cut_off = Action::Partition { from: None, one_way: false, clients: false };
        for action in [Action::Crash, Action::Pause, cut_off] {
            if let Some(oracle) = stand_ins
                && bug.is_reached_by(&action, oracle, parents, &failure_type)?
            {
                bug.faults.insert(FaultFamily::of(action.kind()));
            }
        }
        // A few runs have many probes in common by chance.
        let faultless = Plan { faults: Vec::new(), ..known.plan.clone() };
        if known.variations.is_decisive()
            && runs.len() > known.variations.failures_needed()
            && let Some(Some(usual)) = run_all(oracle, &[faultless])?.runs.pop()
            && usual.outcome.is_some()
        {
            let common = runs.iter().map(|run| probes(catalog, run)).reduce(|a, b| &a & &b);
            bug.probes = &common.unwrap_or_default() - &probes(catalog, &usual);
        }
        Ok(bug)
    }

    /// Whether a further family of faults leads to the bug. Many bugs only need a node to be out of
    /// reach, so `action` is put in the place of each fault of some failing plans.
    fn is_reached_by(
        &self,
        action: &Action,
        oracle: &dyn Oracle,
        parents: &[Plan],
        failure_type: &FailureType,
    ) -> Result<bool, TriageError> {
        if self.faults.is_empty()
            || self.faults.contains(&FaultFamily::of(action.kind()))
            || parents[0].forbidden_faults.contains(&action.kind())
        {
            return Ok(false);
        }
        let mut plans = parents.iter().cycle().zip(0..).map(|(parent, number)| {
            let mut plan = parent.clone();
            for fault in &mut plan.faults {
                let timed =
                    Fault::timed(fault.at, fault.lasts, fault.target.clone(), action.clone());
                *fault = Fault { on: fault.on.take(), ..timed };
            }
            let mut varied = vary(&plan, oracle.catalog(), number);
            varied.workload.rate = parent.workload.rate;
            varied
        });
        let (mut failed, mut events) = (0, 0);
        for _ in 0..STAND_IN_ROUNDS {
            let round = Trials::run(oracle, plans.by_ref().take(ROUND).collect(), failure_type)?;
            (failed, events) = (failed + round.failing.len(), events + round.events);
            if failed >= STAND_IN_FAILURES_MIN || events >= STAND_IN_EVENTS_MAX {
                break;
            }
        }
        Ok(failed >= STAND_IN_FAILURES_MIN)
    }

    /// Whether experiments can be made on such failures. They must repeat, and not take too long.
    pub fn can_learn(failure_type: &FailureType) -> bool {
        matches!(failure_type.kind, FailureKind::Violation | FailureKind::Crash)
            && !is_runaway(failure_type)
    }

    /// Compares a plan's failure with the `known` bugs that have its symptom. `run` makes a run, and
    /// is called once, and at most once more for each of them and for `buggify!`.
    pub fn examine<E>(
        known: &[&KnownBug],
        (plan, failure_type): (&Plan, &FailureType),
        catalog: &Catalog,
        mut run: impl FnMut(&Plan) -> Result<Run, E>,
    ) -> Result<Likeness, E> {
        // The run must end at the failure, or it would reach probes that came too late to matter.
        let mut plan = Plan { recorded: None, ..plan.clone() };
        plan.report.stop_ignoring(&failure_type.property, &failure_type.symptom);
        let mut last = run(&plan)?;
        if !has_symptom(&last, failure_type) {
            return Ok(Likeness::NotShown);
        }
        let is_like = |bug: &&KnownBug| {
            bug.difference(&plan, &last).is_none() && bug.is_borne_out_by(catalog, &last)
        };
        let otherwise =
            if known.iter().any(is_like) { Likeness::Same } else { Likeness::Undecided };
        loop {
            // A `buggify!` site can do a fault's work, as by sending a message twice.
            let is_site = |fault: &Fault| fault.action.kind() == FaultKind::Buggify;
            if plan.faults.iter().any(is_site)
                && known.iter().all(|bug| bug.difference(&plan, &last).is_some())
                && known.iter().any(|bug| bug.has_left_every_trace_in(catalog, &last))
            {
                plan.faults.retain(|fault| !is_site(fault));
                last = run(&plan)?;
                if !has_symptom(&last, failure_type) {
                    return Ok(Likeness::Undecided);
                }
            }
            let differences = known.iter().map(|bug| bug.difference(&plan, &last));
            if let Some(mut differences) = differences.collect::<Option<Vec<_>>>() {
                differences.dedup();
                let difference = differences.join(", and ");
                return Ok(Likeness::Other(Box::new(Witness { plan, run: last, difference })));
            }
            let mut alike = known.iter().filter(|it| it.difference(&plan, &last).is_none());
            let Some(bug) = alike.find(|bug| !bug.faults.is_empty()) else { return Ok(otherwise) };
            plan.faults.retain(|fault| !bug.faults.contains(&FaultFamily::of(fault.action.kind())));
            last = run(&plan)?;
            if !has_symptom(&last, failure_type) {
                return Ok(otherwise);
            }
        }
    }

    /// Whether more is known of it than its wording, and a failing run reaches most of its probes.
    fn is_borne_out_by(&self, catalog: &Catalog, run: &Run) -> bool {
        // A run that crashed does not say which probes it hit.
        let missed =
            if run.outcome.is_some() { (&self.probes - &probes(catalog, run)).len() } else { 0 };
        !(self.faults.is_empty() && self.probes.is_empty()) && 2 * missed <= self.probes.len()
    }

    /// Whether a failing run has its wording, and reaches all its probes, of which there are some.
    fn has_left_every_trace_in(&self, catalog: &Catalog, run: &Run) -> bool {
        run.failure.as_ref().is_some_and(|it| self.may_be_worded(&Wording::of(it)))
            && !self.probes.is_empty()
            && self.probes.is_subset(&probes(catalog, run))
    }

    fn may_be_worded(&self, wording: &Wording) -> bool {
        self.wordings.is_empty() || self.wordings.iter().any(|it| !it.differs_from(wording))
    }

    /// What shows that this bug did not cause a failure with its symptom, if anything does.
    fn difference(&self, plan: &Plan, run: &Run) -> Option<String> {
        if !self.may_be_worded(&Wording::of(run.failure.as_ref()?)) {
            return Some("it is reported in other words".into());
        }
        (!self.faults.is_empty() && self.faults.is_disjoint(&FaultFamily::all_in(plan)))
            .then(|| format!("it needs no {}", listed(&self.faults, " or ")))
    }
}

/// What it is told by, such as "its wording; a restart; the probe boot.torn_record".
impl fmt::Display for KnownBug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.wordings.is_empty() { "its symptom" } else { "its wording" })?;
        if !self.faults.is_empty() {
            write!(f, "; a {}", listed(&self.faults, " or "))?;
        }
        if !self.probes.is_empty() {
            write!(f, "; reaching {}", listed(&self.probes, ", "))?;
        }
        Ok(())
    }
}

fn listed(items: &BTreeSet<impl ToString>, separator: &str) -> String {
    Vec::from_iter(items.iter().map(ToString::to_string)).join(separator)
}

/// The runs of some plans.
#[derive(Default)]
struct Trials {
    /// Those that have the symptom.
    failing: Vec<(Plan, Run)>,
    /// The events of all.
    events: u64,
}

impl Trials {
    fn run(
        oracle: &dyn Oracle,
        plans: Vec<Plan>,
        failure_type: &FailureType,
    ) -> Result<Trials, TriageError> {
        let mut trials = Trials::default();
        for (run, plan) in run_all(oracle, &plans)?.runs.into_iter().zip(plans) {
            let Some(run) = run else { continue };
            trials.events += run.events;
            if has_symptom(&run, failure_type) {
                trials.failing.push((plan, run));
            }
        }
        Ok(trials)
    }
}

fn has_symptom(run: &Run, failure_type: &FailureType) -> bool {
    run.failure.as_ref().is_some_and(|it| failure_type.covers(&FailureType::of(it)))
}

impl FaultFamily {
    fn of(kind: FaultKind) -> FaultFamily {
        use FaultKind::*;
        match kind {
            // Most nodes exit when a call to their disk fails, and are started again.
            Crash | PowerLoss | Terminate | Upgrade | Downgrade | Reconfigure | Operator
            | SyncFailure | ReadError | WriteError | DiskFull | DiskNearlyFull | FewDescriptors => {
                FaultFamily::Restart
            }
            Pause | Suspend | Freeze | Preempt | ThreadStall | DiskStall | DiskSlow | JobStall
            | CpuSlow | ThrottleDisk | ReadSlow => FaultFamily::Stall,
            Partition | Loss | Duplicate | Reorder | Corrupt | Clog | Swizzle
            | BreakConnections | Throttle | ThrottleClients => FaultFamily::Network,
            BitRot | MisdirectedWrite | Wipe | Rollback | Spare | SaveDisk | LoadDisk => {
                FaultFamily::Storage
            }
            ClockOffset | ClockDrift | ClockBreak => FaultFamily::Clock,
            Buggify => FaultFamily::Buggify,
        }
    }

    fn all_in(plan: &Plan) -> BTreeSet<FaultFamily> {
        plan.faults.iter().map(|fault| FaultFamily::of(fault.action.kind())).collect()
    }
}

impl fmt::Display for FaultFamily {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            FaultFamily::Restart => "restart",
            FaultFamily::Stall => "stall",
            FaultFamily::Network => "network fault",
            FaultFamily::Storage => "damaged disk",
            FaultFamily::Clock => "clock fault",
            FaultFamily::Buggify => "buggify site",
        })
    }
}
