//! What a declaration or `--ignore` is worth in a comparison with a base.
//!
//! The bug's own plan is compared, since a failure that the search has put down to it may be another
//! bug's.

use anyhow::{Context as _, Result};
use reprise_campaign::{Goal, State};
use reprise_driver::triage::{Attribution, BugOrigin, Change, FindingId, ShrunkFailure, Standing};
use reprise_plan::{DeclaredBug, Plan};

/// The origin of a bug that the goal ignores, or `None` if the author has knowingly accepted a new bug.
/// An old bug that the change has made far likelier is not accepted by declaring it, since its twin would
/// look the same. It takes `--ignore` of a finding that has been blamed.
pub fn origin_of_ignored(
    state: &State,
    goal: &Goal,
    id: &FindingId,
    change: Change<'_>,
) -> Result<Option<Attribution>> {
    let (example, was_blamed) = match goal.declaration(id) {
        // Every failure of an inherited bug is compared in the end, so the base's word will do.
        Some(own) if change.base.catalog().known_bugs.iter().any(|it| it.name == own.name) => {
            return Ok(Some(Attribution::without_variations(BugOrigin::Inherited)));
        }
        Some(_) => {
            let is_named_too = goal.ignore.iter().filter(|it| it.id == *id).count() > 1;
            (declared_example(id, change)?, is_named_too)
        }
        None => {
            let history = Vec::from_iter(state.history(id)?.into_iter().map(|it| it.finding));
            let own = history.iter().min_by_key(|it| (it.ignored, !it.shrunk));
            let was_blamed = history.iter().any(|it| it.attribution.is_some() && it.counts());
            (own.map(|it| it.example()), was_blamed)
        }
    };
    let attribution = change.attribute(&example.with_context(|| format!("no plan shows {id}"))?)?;
    let is_accepted = match attribution.origin {
        BugOrigin::Inherited => false,
        BugOrigin::Introduced => was_blamed || attribution.failed_on_base == 0,
        // With no variations, the base cannot even run its plan.
        BugOrigin::Undecided => was_blamed || attribution.variations == 0,
    };
    Ok((!is_accepted).then_some(attribution))
}

fn declared_example(id: &FindingId, change: Change<'_>) -> Result<Option<ShrunkFailure>> {
    let is_it =
        |bug: &&DeclaredBug| bug.symptoms().any(|it| FindingId::of_declared(bug, it) == *id);
    let Some(bug) = change.head.catalog().known_bugs.iter().find(is_it) else { return Ok(None) };
    Ok(Standing::example(change.head, bug, Plan::from_json(&bug.plan)?)?)
}
