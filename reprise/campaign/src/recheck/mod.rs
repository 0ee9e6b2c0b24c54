//! A recheck runs an earlier build's finding on this build, to learn whether its bug is still
//! there. Local hunts and farms follow the same rules, which are all in this module.
//!
//! Two bugs can have one symptom, so the symptom alone cannot answer that. The bug counts as
//! present if the finding's shrunk plan, or enough of its variations, fail in the same way. The
//! finding's recorded failures are run again too: any that still fail after a fix show a second
//! bug. Whatever fails in a recheck is reported.
//!
//! A finding is *gone* on one build, once its bug is absent and every recorded failure has passed
//! there. That says nothing of other builds, so it is rechecked on those as well.

mod history;
mod task;

pub use history::{Candidate, History, RECHECKS_MAX, Records, TaskSize};
pub use task::{Borrowed, RecheckTask, RecordedFailures};

use crate::numbers::{counted, grouped};
use crate::{Finding, Label};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::{Failure, Plan, Seed};
use serde::{Deserialize, Serialize};

/// What came of a [`RecheckTask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recheck {
    /// The finding.
    pub id: FindingId,
    /// Whether its bug is still there.
    pub presence: Presence,
    /// How many of its recorded failures were run again.
    pub rerun: u64,
    /// How many of those passed.
    pub passed: u64,
    /// The runs that failed, by the symptom that they have now.
    pub remaining: Vec<Remaining>,
    /// How far this build has got through all the recorded failures. Older records do not say.
    #[serde(default)]
    pub reruns: Option<Reruns>,
    /// The build on which it was gone, if no run had shown its symptom since.
    #[serde(default)]
    pub gone_before: Option<BuildId>,
    /// Why a farm's workers could not make it, if they could not.
    #[serde(default)]
    pub error: Option<String>,
}

/// Whether a build has the bug that a finding's plan shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// It has.
    Present,
    /// The runs that showed the bug now pass.
    Absent,
    /// The build refuses those runs, another failure cuts them short, or they disagree.
    Unknown,
}

/// Runs of a recheck that failed, all with one symptom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remaining {
    /// How many of the finding's recorded failures.
    pub count: u64,
    /// How many of its plan and that plan's variations.
    #[serde(default)]
    pub variations: u64,
    /// The first of them.
    pub seed: Seed,
    /// How that fails.
    pub failure: Failure,
    /// Its plan, unless the finding itself stands for this failure.
    pub plan: Option<Plan>,
}

/// A finding may have more failures than one hunt has time for. They form a ring, in which each
/// recheck goes on from where the last one stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reruns {
    /// How many there are, in all campaigns together.
    pub recorded: u64,
    /// The place of the next one to run.
    pub next: u64,
    /// How many of those just before that place have passed on this build.
    pub passed_in_a_row: u64,
    /// Whether any run of any recheck on this build has had the finding's symptom.
    pub symptom_seen: bool,
}

impl Reruns {
    /// None of so many has been run.
    pub fn new(recorded: u64) -> Reruns {
        Reruns { recorded, next: 0, passed_in_a_row: 0, symptom_seen: false }
    }

    /// Counts the next one.
    pub fn advance(&mut self, has_passed: bool) {
        self.next = self.next.saturating_add(1) % self.recorded.max(1);
        self.passed_in_a_row = if has_passed { self.passed_in_a_row.saturating_add(1) } else { 0 };
    }

    /// How many have yet to pass.
    pub fn left(&self) -> u64 {
        self.recorded.saturating_sub(self.passed_in_a_row)
    }
}

impl Recheck {
    /// The most symptoms in [`Recheck::remaining`].
    pub const SYMPTOMS_MAX: usize = 32;

    /// A recheck that has made no run yet.
    pub fn new(id: FindingId) -> Recheck {
        Recheck {
            id,
            presence: Presence::Unknown,
            rerun: 0,
            passed: 0,
            remaining: Vec::new(),
            reruns: None,
            gone_before: None,
            error: None,
        }
    }

    /// A recheck that could not be made.
    pub fn given_up(id: FindingId, why: &str) -> Recheck {
        Recheck { error: Some(why.into()), ..Recheck::new(id) }
    }

    /// What this and another attempt on the same build show together. A failure outweighs a pass.
    pub fn merged(self, other: Recheck) -> Recheck {
        let gravity = |it: &Recheck| {
            let symptom_seen = it.reruns.is_some_and(|reruns| reruns.symptom_seen);
            let has_failed =
                (it.presence == Presence::Present, symptom_seen, !it.remaining.is_empty());
            (has_failed, it.error.is_none(), !it.is_gone())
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

    /// How the bug of the finding, which has this failure type, failed if it is present.
    pub fn own_failure(&self, finding: &FailureType) -> Option<&Failure> {
        // A farm also drops the plans of failures that the campaign does not report.
        let unlisted = self.remaining.iter().filter(|it| it.plan.is_none());
        unlisted.map(|it| &it.failure).find(|it| finding.covers(&FailureType::of(it)))
    }

    /// Whether the finding is gone on the build of this recheck.
    pub fn is_gone(&self) -> bool {
        let all_passed = |it: Reruns| !it.symptom_seen && it.left() == 0;
        self.presence == Presence::Absent
            && self.reruns.map_or(self.remaining.is_empty(), all_passed)
    }

    /// Whether so many failures were on record when it was made. Older records do not say.
    fn knew_of(&self, failures: u64) -> bool {
        self.reruns.is_none_or(|it| it.recorded >= failures)
    }

    /// The failure types as which some of the finding's recorded failures have remained.
    pub fn remained_as(&self) -> impl Iterator<Item = FailureType> {
        self.remaining.iter().filter(|it| it.count > 0).map(|it| FailureType::of(&it.failure))
    }

    /// The latest build on which the finding was gone, unless its symptom has shown since. `build`
    /// is that of this recheck.
    pub fn gone_on<'a>(&'a self, build: &'a BuildId) -> Option<&'a BuildId> {
        if self.is_gone() {
            Some(build)
        } else {
            self.gone_before.as_ref().filter(|_| !self.is_news())
        }
    }

    /// Whether a user needs to hear of it. A finding that was gone is not listed until it is back.
    pub fn is_news(&self) -> bool {
        self.gone_before.is_none() || self.reruns.is_none_or(|it| it.symptom_seen)
    }

    /// The finding's label according to this recheck alone. It has none if that is undecided.
    pub fn label(&self) -> Option<Label> {
        match self.presence {
            Presence::Present => Some(Label::Known),
            _ => self.is_gone().then_some(Label::Gone),
        }
    }

    /// What became of the runs, such as "of 1,515 failures run again, 1,470 are fixed, and 45 remain
    /// as F-3a9c21". `listed` are the findings of the campaign that made the recheck.
    pub fn describe<'a>(&self, listed: impl Iterator<Item = &'a Finding> + Clone) -> String {
        let name = |failure| {
            let failure_type = FailureType::of(failure);
            match listed.clone().find(|finding| finding.failure_type == failure_type) {
                Some(Finding { id, label: Label::New, .. }) => format!("the new finding {id}"),
                Some(finding) => finding.id.to_string(),
                None => failure_type.to_string(),
            }
        };
        let is_fixed = self.presence == Presence::Absent;
        let mut parts = vec![match (is_fixed, self.passed) {
            (true, 1) => "1 is fixed".into(),
            (true, passed) => format!("{} are fixed", grouped(passed)),
            (false, 1) => "1 passes".into(),
            (false, passed) => format!("{} pass", grouped(passed)),
        }];
        for Remaining { count, failure, .. } in self.remaining.iter().filter(|it| it.count > 0) {
            let verb = if *count == 1 { "remains" } else { "remain" };
            parts.push(format!("{} {verb} as {}", grouped(*count), name(failure)));
        }
        if let [_, .., last] = &mut parts[..] {
            last.insert_str(0, "and ");
        }
        let mut text =
            format!("of {} run again, {}", counted(self.rerun, "failure"), parts.join(", "));
        for other in self.remaining.iter().filter(|it| it.count == 0 && it.plan.is_some()) {
            let variations = counted(other.variations, "variation");
            text += &format!("; {variations} failed as {}", name(&other.failure));
        }
        if is_fixed && self.reruns.is_some_and(|it| !it.symptom_seen && it.left() > 0) {
            text += "; the next hunt goes on with the rest";
        }
        text
    }
}
