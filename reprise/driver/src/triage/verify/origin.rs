//! Whether a change brought a bug, or its base had that already.
//!
//! The plan was found and shrunk on the change, so near it the change may well fail more often, whatever
//! the edit did. A `duel` that finds both builds alike clears the change. One that does not is no proof:
//! the bug may have moved to other `places`, and `blame` takes a search of the base too.

use super::duel::{Duel, repeats};
use super::lenient::Lenient;
use super::places::Elsewhere;
use crate::runner::RunError;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::{Oracle, ShrunkFailure, TriageError};
use reprise_plan::{Failure, FailureKind, Plan};
use serde::{Deserialize, Serialize};
use std::fmt;

/// How often the base's runs are let past the violations that have ended them.
const OBSTACLES_MAX: usize = 3;

/// Where a bug came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BugOrigin {
    /// The change brought it, or made it far more likely.
    Introduced,
    /// The base has it too.
    Inherited,
    /// The runs do not tell.
    Undecided,
}

/// Why a change that fails more often than its base is not blamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The base fails so too, less often or under other plans.
    BaseFailsToo,
    /// The base lacks the check, or an operation, a probe or a `buggify!` site of the plan.
    BaseCannotShow,
}

/// A bug's origin, with the evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Why it is undecided, if the variations speak against the change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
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
    /// The origin of the bug that a plan shows on the changed build.
    pub fn attribute(&self, known: &ShrunkFailure) -> Result<Attribution, TriageError> {
        let base = Lenient(*self);
        let checking = [Checking(&base), Checking(self.head)];
        let change = match known.failure.kind {
            FailureKind::Nondeterminism => Change { base: &checking[0], head: &checking[1] },
            _ => Change { base: &base, ..*self },
        };
        let judged = change.judge(known, base.cannot_show(&known.plan, &known.failure));
        match judged.and_then(|found| match found.origin {
            BugOrigin::Inherited => Ok(found),
            _ => change.allow_for_new_probes(known, found),
        }) {
            Err(TriageError::Run(RunError::Invalid(_))) => {
                Ok(Attribution::without_variations(BugOrigin::Undecided))
            }
            result => result,
        }
    }

    /// Whether a plan fails so on both builds, at the very same point.
    pub fn is_repeated(&self, plan: &Plan, failure: &Failure) -> Result<bool, TriageError> {
        let plans = [Plan { recorded: None, ..plan.clone() }];
        let [head, base] = [run_all(self.head, &plans)?, run_all(&Lenient(*self), &plans)?];
        Ok(match (&head.runs[..], &base.runs[..]) {
            ([Some(head)], [Some(base)]) => repeats(failure, head, base),
            _ => false,
        })
    }

    pub(super) fn judge(
        &self,
        known: &ShrunkFailure,
        is_blind: bool,
    ) -> Result<Attribution, TriageError> {
        let (duel, attribution) = self.duel(known)?;
        if attribution.origin == BugOrigin::Inherited {
            return Ok(attribution);
        }
        let doubt = match self.look_elsewhere(&duel)? {
            Elsewhere::Moved => return Ok(Attribution::without_variations(BugOrigin::Inherited)),
            _ if attribution.origin == BugOrigin::Undecided => None,
            Elsewhere::Unclear => Some(Doubt::BaseFailsToo),
            Elsewhere::Nothing => self.doubt(&duel)?.or(is_blind.then_some(Doubt::BaseCannotShow)),
        };
        let origin = if doubt.is_some() { BugOrigin::Undecided } else { attribution.origin };
        Ok(Attribution { origin, doubt, ..attribution })
    }

    /// A change that fixes one bug lets runs go on to the next, so the base's runs must too.
    fn duel(&self, known: &ShrunkFailure) -> Result<(Duel<'_>, Attribution), TriageError> {
        // A plan with more faults may fail for another bug.
        let sturdy = known.variations.sturdy_plan();
        let sturdy = sturdy.filter(|it| it.faults.len() <= known.plan.faults.len());
        let mut plans = Vec::from_iter([&known.plan].into_iter().chain(sturdy).cloned());
        let mut duel = Duel::start(self, &plans[0], &known.failure)?;
        let mut attribution = duel.finish(&plans[1..])?;
        for _ in 0..OBSTACLES_MAX {
            let obstacles = duel.obstacles();
            if attribution.origin == BugOrigin::Inherited || obstacles.is_empty() {
                break;
            }
            plans.iter_mut().for_each(|it| it.report.ignore.extend(obstacles.clone()));
            duel = Duel::start(self, &plans[0], &known.failure)?;
            let past = duel.finish(&plans[1..])?;
            if past.origin == BugOrigin::Inherited || past.hidden_on_base > 0 {
                attribution = past;
            }
        }
        Ok((duel, attribution))
    }
}

impl Attribution {
    /// An origin that needed no variations, or for which none could be run.
    pub fn without_variations(origin: BugOrigin) -> Attribution {
        let [variations, failed, failed_on_base, hidden_on_base] = [0; 4];
        Attribution { origin, variations, failed, failed_on_base, hidden_on_base, doubt: None }
    }

    /// Whether the change plainly fails more often than the base, be it to blame or not.
    pub fn speaks_against_the_change(&self) -> bool {
        self.origin == BugOrigin::Introduced || self.doubt.is_some()
    }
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
        let Attribution { origin, variations, failed, failed_on_base, hidden_on_base, doubt } =
            self;
        match (variations, origin) {
            (0, BugOrigin::Inherited) => f.write_str("the base fails in the same way"),
            (0, _) => f.write_str("the base refuses its plan"),
            _ if *hidden_on_base > 0 => write!(
                f,
                "of {variations} variations, {failed} failed here, but in {hidden_on_base} \
                 the base has another failure, which may hide this bug or be it in other words; fix \
                 it, or declare it as a known bug on both builds"
            ),
            _ => write!(
                f,
                "of {variations} variations, {failed} failed here and {failed_on_base} on the base{}",
                match doubt {
                    Some(Doubt::BaseFailsToo) =>
                        ", but the base can fail so too; this is an old bug made likelier, or a new \
                         one like it",
                    Some(Doubt::BaseCannotShow) =>
                        ", which lacks the check, an operation, a probe or a `buggify!` site, and \
                         so could not show even an old bug",
                    None => "",
                }
            ),
        }
    }
}
