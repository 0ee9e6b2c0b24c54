//! A hunt begins by running the plans of earlier findings. That is a *recheck*, and it is the same on
//! this machine and on a farm.
//!
//! Whatever fails in a recheck becomes one of the campaign's findings, so the verdict needs to know
//! nothing of other campaigns. A finding whose plans pass is *not reproduced*, which proves little.
//! A hunt passes only once it has run all such a finding's recorded failures too. Only `verify` makes it
//! *gone*. After that, each hunt runs only a *spot check* of those failures.

mod backlog;
mod evidence;
mod first;
mod fix;
mod local;
mod on_farm;
mod passes;
mod recorded_plans;
mod run;
mod task;
mod upgrade;

pub use backlog::Backlog;
pub use evidence::{Evidence, Exhibit, Occurrence, RecordedFailures, Records, occurrence_name};
pub use first::Shown;
pub use fix::{Conclusion, FixCheck, nondeterminism};
pub(crate) use local::EarlierBuilds;
pub use local::LocalRechecker;
pub use on_farm::OnFarm;
pub use passes::{AcceptedFix, Passes};
pub use recorded_plans::{PlanSource, RecordedPlans};
pub use task::{FailureSource, RecheckTask};
pub use upgrade::{MANY_SYMPTOMS, OldRecheck};

use crate::numbers::{counted, grouped};
use crate::{Finding, Goal, Label};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId, ShrunkFailure};
use reprise_plan::{Failure, Plan, Seed};
use serde::{Deserialize, Serialize};

/// What came of a [`RecheckTask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recheck {
    /// The finding.
    pub id: FindingId,
    /// How its own bug failed, if that is still there. Another bug may have the same symptom.
    pub reproduced_as: Option<FailureType>,
    /// How many failures it has on record.
    #[serde(default)]
    pub recorded: u64,
    /// How many of those were run again.
    pub rerun: u64,
    /// How many of those passed.
    pub passed: u64,
    /// How many of its plans the build refused.
    pub refused: u64,
    /// How many of its failures were ignored, though they may be of another bug.
    #[serde(default)]
    pub undecided: u64,
    /// The runs that failed, by the symptom that they have now.
    pub remaining: Vec<Remaining>,
    /// A failure that does not count, since the campaign's profile does not allow what it needs, or
    /// does not report its property.
    pub outside: Option<FailureType>,
    /// The build on which `verify` found it fixed, unless its symptom is back.
    pub gone_on: Option<BuildId>,
    /// Whether that `verify` was the user's own. A farm's holds only for builds that have its commit.
    #[serde(default)]
    pub is_verified_by_user: bool,
    /// The failures of the finding that a farm had chosen its sample from.
    #[serde(default)]
    pub on_farm: OnFarm,
    /// The recorded failures that it has yet to run.
    #[serde(default)]
    pub backlog: Backlog,
    /// Why it could not be made, or not in full. A farm's queries need this field to be the last.
    pub error: Option<String>,
}

/// Runs of a recheck that failed, all with one symptom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remaining {
    /// How many of the finding's recorded failures.
    pub count: u64,
    /// How many of its plan and that plan's variations.
    pub variations: u64,
    /// One of them: a reference seed, or else the [ID](crate::guided::failure_id) of its plan.
    pub seed: Seed,
    /// How that fails.
    pub failure: Failure,
    /// Its plan.
    pub plan: Plan,
    /// What shrinking made of it, if it is the finding's own shrunk plan.
    pub shrunk: Option<Box<ShrunkFailure>>,
    /// In a hunt with a base, the plans of these runs. Each needs a receipt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub plans: Vec<(Seed, Plan)>,
    /// The IDs of further plans, which a state directory keeps with those of the campaign's short runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stored: Vec<Seed>,
}

impl Remaining {
    /// A recheck is stored and sent as one record, so [`Remaining::plans`] is cut once it has this much.
    const PLAN_BYTES_MAX: usize = 1 << 20;

    /// Whether the plans of some of the runs were dropped for lack of room.
    pub fn lacks_plans(&self) -> bool {
        let kept = (self.plans.len() + self.stored.len()) as u64;
        (1..self.count.saturating_add(self.variations)).contains(&kept)
    }

    /// Takes out the plans for which a record has no room.
    pub fn take_excess_plans(&mut self) -> Vec<(Seed, Plan)> {
        let mut bytes = 0;
        let is_beyond = |(_, plan): &(Seed, Plan)| {
            let is_beyond = bytes >= Remaining::PLAN_BYTES_MAX;
            bytes += task::size_of_plan(plan);
            is_beyond
        };
        let room = self.plans.iter().position(is_beyond).unwrap_or(self.plans.len());
        self.plans.split_off(room)
    }
}

impl Recheck {
    /// The most symptoms in [`Recheck::remaining`], besides the finding's own.
    pub const SYMPTOMS_MAX: usize = 32;

    /// A recheck that has made no run yet.
    pub fn new(id: FindingId) -> Recheck {
        Recheck {
            id,
            reproduced_as: None,
            recorded: 0,
            rerun: 0,
            passed: 0,
            refused: 0,
            undecided: 0,
            remaining: Vec::new(),
            outside: None,
            gone_on: None,
            is_verified_by_user: false,
            on_farm: OnFarm::default(),
            backlog: Backlog::default(),
            error: None,
        }
    }

    /// That of this task, before any run.
    pub fn of(task: &RecheckTask) -> Recheck {
        Recheck {
            recorded: task.seen_on.iter().map(|seen| seen.1).fold(0, u64::saturating_add),
            gone_on: task.gone_on.clone(),
            is_verified_by_user: task.verified.is_some(),
            on_farm: task.on_farm.clone(),
            ..Recheck::new(task.finding.id.clone())
        }
    }

    /// Whether the user has closed its finding, and no run has shown that again.
    pub fn is_closed_by_user(&self) -> bool {
        self.gone_on.is_some() && self.is_verified_by_user
    }

    /// A recheck that could not be made.
    pub fn given_up(id: FindingId, why: &str) -> Recheck {
        Recheck { error: Some(why.into()), ..Recheck::new(id) }
    }

    /// What this and another attempt on the same build show together. A failure outweighs a pass.
    pub fn merged(self, other: Recheck) -> Recheck {
        let gravity = |it: &Recheck| {
            (it.reproduced_as.is_some(), !it.remaining.is_empty(), it.error.is_none())
        };
        let (mut graver, milder) =
            if gravity(&other) > gravity(&self) { (other, self) } else { (self, other) };
        for remaining in milder.remaining {
            let failure_type = FailureType::of(&remaining.failure);
            if graver.remaining.iter().all(|it| FailureType::of(&it.failure) != failure_type) {
                graver.remaining.push(remaining);
            }
        }
        graver
    }

    /// Whether it is enough to fail a hunt with this goal. With a base, any failure may be inherited.
    fn fails(&self, goal: &Goal) -> bool {
        let counts = |it: &Remaining| goal.looks_for(&FailureType::of(&it.failure));
        goal.base.is_none() && self.remaining.iter().any(counts)
    }

    /// Counts some failures with the others of their symptom. The first are kept only if it `has_room`.
    fn add_remaining(&mut self, mut more: Remaining, has_room: bool) {
        let failure_type = FailureType::of(&more.failure);
        let is_alike = |it: &&mut Remaining| FailureType::of(&it.failure) == failure_type;
        let Some(alike) = self.remaining.iter_mut().find(is_alike) else {
            return self.remaining.extend(has_room.then_some(more));
        };
        // A recorded failure is the better example, since the user can name it.
        if alike.count == 0 && more.count > 0 && alike.shrunk.is_none() {
            std::mem::swap(alike, &mut more);
        }
        alike.plans.append(&mut more.plans);
        alike.stored.append(&mut more.stored);
        alike.count = alike.count.saturating_add(more.count);
        alike.variations = alike.variations.saturating_add(more.variations);
    }

    /// Whether some of its recorded failures have remained as this finding of its campaign.
    pub fn has_remained_as(&self, finding: &Finding) -> bool {
        let recorded = self.remaining.iter().filter(|it| it.count > 0);
        recorded.map(|it| FailureType::of(&it.failure)).any(|it| it == finding.recorded_type())
    }

    /// Whether a user needs to hear of it. A finding that is gone is not listed until it is back.
    pub fn is_news(&self) -> bool {
        match self.label() {
            Label::NotRun if self.error.as_deref() == Some(first::LEFT_OUT) => {
                self.gone_on.is_none()
            }
            label => label != Label::Gone,
        }
    }

    /// The finding's label according to this recheck.
    pub fn label(&self) -> Label {
        match self {
            Recheck { reproduced_as: Some(_), .. } => Label::Known,
            Recheck { error: Some(_), .. } => Label::NotRun,
            Recheck { gone_on: Some(_), .. } => Label::Gone,
            Recheck { outside: Some(_), .. } => Label::OutsideProfile,
            _ => Label::NotReproduced,
        }
    }

    /// What became of the runs, such as "of 32 failures run again, 30 passed; 2 failed as
    /// F-3a9c21". `listed` are the findings of the campaign that made the recheck.
    pub fn describe<'a>(&self, listed: impl Iterator<Item = &'a Finding> + Clone) -> String {
        let name = |failure| {
            let failure_type = FailureType::of(failure);
            match listed.clone().find(|finding| finding.recorded_type() == failure_type) {
                Some(Finding { id, label: Label::New, .. }) => format!("the new finding {id}"),
                Some(finding) => finding.id.to_string(),
                None => failure_type.to_string(),
            }
        };
        let mut parts = vec![match self {
            Recheck { reproduced_as: Some(_), .. } => "its bug is still there".into(),
            Recheck { error: Some(why), .. } => why.clone(),
            Recheck { outside: Some(failure_type), .. } => {
                format!("it fails as {failure_type}, but only outside this hunt's profile")
            }
            _ => "its plan does not show it".into(),
        }];
        if self.rerun > 0 {
            let rerun = counted(self.rerun, "failure");
            parts.push(format!("of {rerun} run again, {} passed", grouped(self.passed)));
        }
        for Remaining { count, variations, failure, .. } in &self.remaining {
            if *count > 0 {
                parts.push(format!("{} failed as {}", grouped(*count), name(failure)));
            } else if self.reproduced_as != Some(FailureType::of(failure)) {
                let variations = counted(*variations, "variation");
                parts.push(format!("{variations} failed as {}", name(failure)));
            }
        }
        if self.backlog.runs() > 0 {
            parts.push(format!("{} more not run", grouped(self.backlog.runs())));
        }
        if self.refused > 0 {
            parts.push(format!("this build refuses {} of its plans", grouped(self.refused)));
        }
        if self.undecided > 0 {
            let ignored = counted(self.undecided, "ignored failure");
            parts.push(format!("{ignored} may be of another bug"));
        }
        parts.join("; ")
    }
}
