//! Whether a change brought a failure, or its base has that too.
//!
//! A failure is inherited only with a [`Receipt`], which is a run of the base that anyone can replay. Counts
//! of failures may veto a receipt, and never grant one. See journal/receipts.md.
//!
//! - `receipts` finds one for each failure of a symptom.
//! - `screen` picks the failure that may be a new bug, though it matches an old one's filter.
//! - `near` compares the builds near one shrunk plan, which gives a receipt, a veto or blame.
//! - `places` proposes other plans to the base, since an edit may have moved a bug.
//! - `lenient` lets the base run plans that name what the change has added.
//! - `earlier` asks both builds about the receipts of earlier comparisons.
//! - `behind` finds the failures that a run's first one hides.
//! - `side_by_side` shares the cores among symptoms.

mod behind;
mod earlier;
mod lenient;
mod near;
mod no_verdict;
mod places;
mod receipts;
mod screen;
mod side_by_side;

pub use behind::symptoms;
pub use no_verdict::OtherLucks;
pub use receipts::{Judgement, Known, Unexcused};

use crate::runner::{BuildId, Run};
use crate::triage::difference::shows;
use crate::triage::oracle::Checking;
use crate::triage::{KnownBug, Oracle};
use lenient::Lenient;
use reprise_plan::{Failure, FailureKind, Plan};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Where a bug came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BugOrigin {
    /// Variations of its plan keep failing on the change, and no plan near it fails so on the base.
    Introduced,
    /// Each of its failures has a receipt from the base, and none was vetoed.
    Inherited,
    /// Neither holds.
    Undecided,
}

/// Why a failure is undecided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The base fails so too, but far less often or by other probes.
    BaseFailsToo,
    /// The base lacks the check, or something that the plan names or reaches.
    BaseCannotShow,
    /// The only other build is the one that first showed an ignored finding.
    NoBase,
    /// A failure on record did not come again.
    NotRepeated,
    /// A recheck had more failing runs than it could keep the plans of.
    NotKept,
    /// The comparison ended before it came to this.
    Unfinished,
}

/// A run of the base that answers for some failures of the change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// A plan that fails on the base.
    pub plan: Plan,
    /// What those failures have in common with that one. Without this, the base fails each one's own plan in
    /// the same way, and `plan` is the first of those.
    pub bug: Option<KnownBug>,
    /// How many they are.
    pub failures: usize,
}

/// A bug's origin, with the evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribution {
    /// The conclusion.
    pub origin: BugOrigin,
    /// The variations that both builds ran.
    pub variations: usize,
    /// Those that failed on the changed build.
    pub failed: usize,
    /// Those that failed on the base.
    pub failed_on_base: usize,
    /// Those in which another failure of the base may hide this one, if they leave it undecided.
    #[serde(default)]
    pub hidden_on_base: usize,
    /// Why it is undecided, unless too few variations failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
    /// Why it is inherited.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub receipts: Vec<Receipt>,
    /// The build that was the base. Earlier versions did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BuildId>,
}

/// A build, and the one from before its change.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    /// Without the change.
    pub base: &'a dyn Oracle,
    /// With it.
    pub head: &'a dyn Oracle,
}

impl Change<'_> {
    /// Calls `work` with builds that can both show failures of this kind, under the same plans.
    fn ready_for<T>(&self, kind: FailureKind, work: impl FnOnce(Change<'_>) -> T) -> T {
        let base = Lenient(*self);
        match kind {
            // It takes two runs to differ.
            FailureKind::Nondeterminism => {
                work(Change { base: &Checking(&base), head: &Checking(self.head) })
            }
            _ => work(Change { base: &base, head: self.head }),
        }
    }
}

impl Attribution {
    /// An origin that needed no variations, or for which none could be run.
    pub fn without_variations(origin: BugOrigin) -> Attribution {
        Attribution {
            origin,
            variations: 0,
            failed: 0,
            failed_on_base: 0,
            hidden_on_base: 0,
            doubt: None,
            receipts: Vec::new(),
            base: None,
        }
    }

    /// Whether variations were run, and said nothing of either build.
    fn is_too_fragile(&self) -> bool {
        self.origin == BugOrigin::Undecided
            && self.variations > 0
            && self.failed + self.failed_on_base + self.hidden_on_base == 0
    }

    /// Undecided for this reason, with no variations.
    pub fn undecided(doubt: Doubt) -> Attribution {
        Attribution { doubt: Some(doubt), ..Attribution::without_variations(BugOrigin::Undecided) }
    }
}

/// Whether a run has this failure's symptom and wording.
fn is_shown(failure: &Failure, run: &Run) -> bool {
    match failure.kind {
        // A mismatch's symptom is a diagnosis, which can differ from run to run.
        FailureKind::Nondeterminism => {
            run.failure.as_ref().is_some_and(|other| other.property == failure.property)
        }
        _ => shows(failure, &run.failure),
    }
}

/// Whether the base fails as the change does, at the very same event. Anywhere else, it may have met another
/// bug.
fn repeats(head: &Run, base: &Run) -> bool {
    let Some(failure) = &head.failure else { return false };
    is_same_run(head, base) || (is_shown(failure, base) && head.events == base.events)
}

/// Whether two runs did the very same and then failed, though an edit may have renamed the function that
/// panics or the property, or reworded the check.
pub(super) fn is_same_run(one: &Run, other: &Run) -> bool {
    let failures = one.failure.as_ref().zip(other.failure.as_ref());
    failures.is_some_and(|(one, other)| {
        one.property == other.property
            || (one.symptom == other.symptom && one.summary == other.summary)
    }) && (one.trace_hash, one.events) == (other.trace_hash, other.events)
}

impl fmt::Display for BugOrigin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            BugOrigin::Introduced => "introduced",
            BugOrigin::Inherited => "inherited",
            BugOrigin::Undecided => "undecided",
        })
    }
}

/// The evidence, in a clause.
impl fmt::Display for Attribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Attribution { origin, variations, failed, failed_on_base, hidden_on_base, .. } = self;
        if *variations == 0 {
            return f.write_str(match (origin, self.doubt) {
                (BugOrigin::Inherited, _) => "the base fails in the same way",
                (_, Some(Doubt::NotRepeated)) => "one of its failures did not come again",
                (_, Some(Doubt::NotKept)) => {
                    "too many of an earlier finding's failures still fail to compare them all; fix \
                     that bug, or --ignore the finding"
                }
                (_, Some(Doubt::Unfinished)) => {
                    "the comparison ended before it was judged, by --first or --total-budget"
                }
                _ => "the base refuses its plan",
            });
        }
        write!(
            f,
            "of {variations} variations, {failed} failed here and {failed_on_base} on the base"
        )?;
        if *hidden_on_base > 0 {
            return write!(
                f,
                ", but in {hidden_on_base} the base has another failure, which may hide this bug or \
                 be it in other words; fix it, or declare it as a known bug on both builds"
            );
        }
        f.write_str(match self.doubt {
            Some(Doubt::BaseFailsToo) => {
                ", but the base can fail so too; this is an old bug made likelier, or a new one like it"
            }
            Some(Doubt::BaseCannotShow) => {
                ", which lacks the check, or something that the plan names or reaches, and so could \
                 not show even an old bug"
            }
            Some(Doubt::NoBase) => {
                ", which first showed the ignored bug; this is that bug made likelier, or a new one \
                 like it"
            }
            _ => "",
        })
    }
}
