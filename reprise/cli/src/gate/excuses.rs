//! What a declaration or `--ignore` is worth in a comparison with a base.
//!
//! The bug's own plan is compared, since a failure that the search has put down to it may be another
//! bug's.

use anyhow::{Context as _, Result};
use reprise_campaign::{Goal, State, StoredFinding};
use reprise_driver::runner::{BuildId, RunError};
use reprise_driver::triage::{
    Attribution, BugOrigin, Change, Doubt, FailureType, FindingId, Oracle, ShrunkFailure, Standing,
    TriageError,
};
use reprise_plan::{DeclaredBug, FailureKind, Plan};

/// What its own plan shows of a bug that the goal ignores. Unless it is accepted, its failures are
/// compared with the base too.
#[derive(Clone, Copy, PartialEq)]
pub enum Worth {
    /// The author has knowingly accepted a new bug.
    Accepted,
    /// It has this origin.
    Judged(Attribution),
    /// The base refuses the plan, so it excuses other failures that the base cannot run.
    BeyondBase,
    /// Nothing, since the plan no longer shows it.
    Stale,
}

impl Worth {
    pub fn attribution(self) -> Option<Attribution> {
        if let Worth::Judged(attribution) = self { Some(attribution) } else { None }
    }
}

/// An old bug that the change has made far likelier is not accepted by declaring it, since its twin would
/// look the same. It takes `--ignore` of a finding that was blamed before `--ignore` named it.
pub fn worth_of_ignored(
    state: &State,
    goal: &Goal,
    id: &FindingId,
    (change, base): (Change<'_>, &BuildId),
) -> Result<Worth> {
    let (example, was_blamed, was_seen_on_base) = match goal.declaration(id) {
        // Every failure of an inherited bug is compared in the end, so the base's word will do.
        Some(own) if change.base.catalog().known_bugs.iter().any(|it| it.name == own.name) => {
            return Ok(Worth::Judged(Attribution::without_variations(BugOrigin::Inherited)));
        }
        Some(_) => {
            let is_named_too = goal.ignore.iter().filter(|it| it.id == *id).count() > 1;
            (declared_example(id, change)?, is_named_too, false)
        }
        None => {
            let history = state.history(id)?;
            let example = meant(state, &history, base)?.map(|it| it.finding.example());
            if let Some(example) = &example
                && !still_fails(change.head, example)?
            {
                return Ok(Worth::Stale);
            }
            let was_seen = history.iter().any(|it| it.build_id == *base && !it.finding.ignored);
            (example, history.iter().any(is_blamed), was_seen)
        }
    };
    let attribution = change.attribute(&example.with_context(|| format!("no plan shows {id}"))?)?;
    let is_new = attribution.speaks_against_the_change()
        && attribution.failed_on_base == 0
        && attribution.doubt != Some(Doubt::BaseFailsToo);
    Ok(match attribution.origin {
        BugOrigin::Introduced | BugOrigin::Undecided if was_blamed => Worth::Accepted,
        _ if is_new && !was_seen_on_base => Worth::Accepted,
        BugOrigin::Undecided if attribution.variations == 0 => Worth::BeyondBase,
        _ => Worth::Judged(attribution),
    })
}

/// Blame despite `--ignore` is left out, or running a failed gate again would pass it.
fn is_blamed(StoredFinding { finding, .. }: &StoredFinding) -> bool {
    !finding.ignored && finding.attribution.is_some() && finding.counts()
}

/// The occurrence that a finding's name stands for: the one that was blamed against this base, or else one
/// on its first build. A hunt of a later build may have given the name to a twin's plan.
fn meant<'a>(
    state: &State,
    history: &'a [StoredFinding],
    base: &BuildId,
) -> Result<Option<&'a StoredFinding>> {
    for blamed in history.iter().filter(|it| is_blamed(it)) {
        if state.campaign(blamed.campaign)?.goal.base.as_ref() == Some(base) {
            return Ok(Some(blamed));
        }
    }
    let first = history.iter().rev().min_by_key(|it| it.finding.ignored).map(|it| &it.build_id);
    let there = history.iter().rev().filter(|it| Some(&it.build_id) == first);
    Ok(there.min_by_key(|it| (it.finding.ignored, !it.finding.shrunk)))
}

/// Whether the plan, or one of its variations, has its symptom on the oracle's build.
fn still_fails(oracle: &dyn Oracle, example: &ShrunkFailure) -> Result<bool> {
    let own = FailureType::of(&example.failure);
    for plan in [example.plan.clone()].into_iter().chain(example.variations.plans(oracle.catalog()))
    {
        let run = match own.kind {
            FailureKind::Nondeterminism => oracle.check(&plan),
            _ => oracle.run(&plan),
        };
        let is_refused = matches!(run, Err(TriageError::Run(RunError::Invalid(_))));
        if !is_refused && run?.failure.is_some_and(|it| own.covers(&FailureType::of(&it))) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn declared_example(id: &FindingId, change: Change<'_>) -> Result<Option<ShrunkFailure>> {
    let is_it =
        |bug: &&DeclaredBug| bug.symptoms().any(|it| FindingId::of_declared(bug, it) == *id);
    let Some(bug) = change.head.catalog().known_bugs.iter().find(is_it) else { return Ok(None) };
    Ok(Standing::example(change.head, bug, Plan::from_json(&bug.plan)?)?)
}
