//! What a declaration or `--ignore` is worth in a comparison with a base.
//!
//! The bug's own plan decides. If that shows it on the base, it is an old bug, and hides no look-alike from
//! the comparison. If it shows it only on the change, the user has knowingly accepted a new bug.

use crate::show::note;
use anyhow::Result;
use reprise_campaign::{Goal, IgnoredFinding, Profile, State, StoredFinding};
use reprise_driver::runner::{BuildId, Run};
use reprise_driver::triage::{Change, FailureType, FindingId, Known, Receipt, reproduce};
use reprise_plan::{DeclaredBug, Plan};
use std::cmp::Reverse;

/// A receipt that none of the last so many comparisons of its symptom has used is forgotten.
const COMPARISONS_MAX: usize = 64;

/// Those of the goal's bugs with this symptom that can give a receipt.
pub fn known_bugs(
    state: &State,
    goal: &Goal,
    failure_type: &FailureType,
    (change, base): (Change<'_>, &BuildId),
) -> Result<Vec<Known>> {
    let mut known = Vec::new();
    for ignored in goal.ignore.iter().filter(|ignored| ignored.matches(failure_type)) {
        let history = state.history(&ignored.id)?;
        let times_named = goal.ignore.iter().filter(|other| other.id == ignored.id).count();
        let declared = declaration_of(&ignored.id, change);
        let is_named = declared.is_none() || times_named > 1;
        let on_base = match declared {
            _ if is_named && history.iter().any(is_blamed) => Some(None),
            Some(declared) => of_declaration(declared, change)?,
            None => of_finding(ignored, &history, (change, base))?,
        };
        if on_base == Some(None) && ignored.bug.is_only_words(failure_type) {
            note(format_args!(
                "note: {} excuses nothing, since it needs no fault and has no probe; to accept every bug \
                 with its symptom, add `report.ignore = [{}]` to the profile",
                ignored.id,
                ignored.profile_entry()
            ));
        }
        known.extend(on_base.map(|on_base| Known { bug: ignored.bug.clone(), on_base }));
    }
    Ok(known)
}

/// The receipts that earlier comparisons have given to this symptom, the latest first. A plan from another
/// profile may fail for asking too much, so those are left out.
pub fn earlier_receipts(
    state: &State,
    goal: &Goal,
    failure_type: &FailureType,
) -> Result<Vec<Receipt>> {
    let mut occurrences = Vec::new();
    for latest in state.latest_findings()? {
        if latest.finding.failure_type == *failure_type {
            occurrences.extend(state.history(&latest.finding.id)?);
        }
    }
    let profile = Profile::digest(&goal.profile);
    occurrences.retain(|stored| Profile::digest(&stored.profile) == profile);
    occurrences.sort_by_key(|stored| Reverse(stored.campaign));
    let attributions = occurrences.into_iter().filter_map(|stored| stored.finding.attribution);
    let mut receipts: Vec<Receipt> = Vec::new();
    for receipt in attributions.take(COMPARISONS_MAX).flat_map(|found| found.receipts) {
        if receipts.iter().all(|later| later.bug != receipt.bug) {
            receipts.push(receipt);
        }
    }
    Ok(receipts)
}

/// Blame despite `--ignore` is left out, or running a failed gate again would pass it.
fn is_blamed(StoredFinding { finding, .. }: &StoredFinding) -> bool {
    let was_compared = finding.attribution.as_ref().is_some_and(|found| found.variations > 0);
    !finding.ignored && was_compared && finding.counts()
}

fn declaration_of<'a>(id: &FindingId, change: Change<'a>) -> Option<&'a DeclaredBug> {
    let mut all = change.head.catalog().known_bugs.iter();
    all.find(|bug| bug.symptoms().any(|symptom| FindingId::of_declared(bug, symptom) == *id))
}

/// Its [`Known::on_base`], unless it is worth nothing: a change that brings back a bug has not accepted that
/// by leaving the base's declaration in place.
fn of_declaration(declared: &DeclaredBug, change: Change<'_>) -> Result<Option<Option<Plan>>> {
    let on_base = change.show_declared_on_base(declared, Plan::from_json(&declared.plan)?)?;
    let is_new = change.base.catalog().known_bugs.iter().all(|old| old.name != declared.name);
    Ok((on_base.is_some() || is_new).then_some(on_base))
}

/// The same for a finding. Its plan is one of its first build, since a hunt of a later build may have given
/// its name to a look-alike's.
fn of_finding(
    ignored: &IgnoredFinding,
    history: &[StoredFinding],
    (change, base): (Change<'_>, &BuildId),
) -> Result<Option<Option<Plan>>> {
    let first = history.iter().rev().min_by_key(|stored| stored.finding.ignored);
    let there = history
        .iter()
        .rev()
        .filter(|stored| first.is_some_and(|first| first.build_id == stored.build_id));
    let Some(meant) = there.min_by_key(|stored| (stored.finding.ignored, !stored.finding.shrunk))
    else {
        return Ok(None);
    };
    let plan = &meant.finding.plan;
    let is_its =
        |run: &Run| run.failure.iter().any(|failure| ignored.matches(&FailureType::of(failure)));
    let on_base = change.show_on_base(plan, |catalog, run| {
        is_its(run) && ignored.bug.has_probes_in(catalog, run)
    })?;
    if on_base.is_some() {
        return Ok(Some(on_base));
    }
    let was_on_base =
        history.iter().any(|stored| stored.build_id == *base && !stored.finding.ignored);
    Ok((!was_on_base && reproduce(change.head, plan, is_its)?.is_some()).then_some(None))
}
