//! A hunt for the first bug that has found one fails, whatever its other rechecks would show. It then makes
//! only those that may give its failures their names. The others stay open, for the next hunt.
//!
//! Its search must end once one is left out, since it could meet that finding's bug and take it for new.

use super::{Recheck, RecheckTask};
use crate::{Goal, plain_type};
use reprise_driver::triage::FailureType;
use reprise_plan::Failure;
use std::collections::BTreeSet;

pub(super) const LEFT_OUT: &str = "the hunt had found its first bug";

/// What a hunt's search and rechecks have shown.
#[derive(Default)]
pub struct Shown {
    symptoms: BTreeSet<FailureType>,
    is_decided: bool,
}

impl Shown {
    /// Whether any failure could make a recheck needless. With a base, each may be inherited.
    pub fn can_decide(goal: &Goal) -> bool {
        goal.first && goal.base.is_none()
    }

    /// Adds a failure of a hunt with this goal.
    pub fn add(&mut self, goal: &Goal, failure: &Failure) {
        let counts = goal.selects(failure) && goal.looks_for(&FailureType::of(failure));
        self.is_decided |= counts && Shown::can_decide(goal);
        self.symptoms.insert(plain_type(failure));
    }

    /// Adds those of a recheck.
    pub fn add_recheck(&mut self, goal: &Goal, recheck: &Recheck) {
        recheck.remaining.iter().for_each(|it| self.add(goal, &it.failure));
    }

    /// Whether the hunt has its first bug.
    pub fn is_decided(&self) -> bool {
        self.is_decided
    }

    /// What to record in place of a recheck, if that has become needless. No hunt can pass with it.
    pub fn leave_out(&self, goal: &Goal, task: &RecheckTask) -> Option<Recheck> {
        let finding = &task.finding;
        let may_name =
            !task.is_part && self.symptoms.iter().any(|it| finding.failure_type.covers(it));
        let is_needless = self.is_decided && !may_name && goal.demands_recheck(&finding.id);
        is_needless.then(|| Recheck { error: Some(LEFT_OUT.into()), ..Recheck::of(task) })
    }
}

#[test]
fn a_verified_finding_that_is_left_out_is_not_run_and_no_news() {
    let recheck = Recheck {
        gone_on: Some(reprise_driver::runner::BuildId::of(b"another build")),
        ..Recheck::given_up(reprise_driver::triage::FindingId("F-3a9c21".into()), LEFT_OUT)
    };
    assert_eq!((recheck.label(), recheck.is_news()), (crate::Label::NotRun, false));
}
