//! What is known of a base's bugs before a comparison: from earlier hunts, declarations and `--ignore`.
//!
//! Nothing is taken on trust. The bug's own plan decides. If that shows it on the base, it is an old bug, and
//! hides no look-alike from the comparison. If it shows it only on the change, the user has knowingly accepted
//! a new bug.

use crate::ignored::standing;
use crate::show::note;
use anyhow::Result;
use reprise_campaign::{Goal, IgnoredFinding, Profile, State, StoredFinding};
use reprise_driver::runner::{Build, BuildId, Run};
use reprise_driver::triage::{
    Change, FailureType, FindingId, Known, Receipt, Standing, TriageError, reproduce,
};
use reprise_plan::{Catalog, DeclaredBug, FailureKind, Plan};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// A receipt that none of the last so many comparisons of its symptom has used is forgotten.
const COMPARISONS_MAX: usize = 64;

/// Those of the goal's bugs with this symptom that can give a receipt.
pub fn known_bugs(
    state: &State,
    goal: &Goal,
    failure_type: &FailureType,
    change: Change<'_>,
    [base, head]: [&Build; 2],
) -> Result<Vec<Known>> {
    let mut known = Vec::new();
    for ignored in goal.ignore.iter().filter(|ignored| ignored.matches(failure_type)) {
        let history = state.history(&ignored.id)?;
        let times_named = goal.ignore.iter().filter(|other| other.id == ignored.id).count();
        let declared = declaration_of(&ignored.id, change);
        let is_named = declared.is_none() || times_named > 1;
        let bug = match declared.filter(|_| ignored.awaits_replay) {
            Some(declared) => match standing(change.head, head, declared)? {
                Standing::Shown(all) => all
                    .into_iter()
                    .find(|(own, _)| *own == ignored.failure_type)
                    .map(|(_, bug)| bug),
                Standing::NotShown(why) | Standing::Refused(why) => {
                    note(format_args!(
                        "note: the declared bug `{}` excuses nothing: {why}",
                        declared.name
                    ));
                    None
                }
            },
            None => Some(ignored.bug.clone()),
        };
        let Some(bug) = bug else { continue };
        let on_base = match declared {
            _ if is_named && history.iter().any(is_blamed) => Some(None),
            Some(declared) => of_declaration(declared, change)?,
            None => of_finding(ignored, &history, (change, base.id()))?,
        };
        if on_base == Some(None) && bug.is_only_words(failure_type) {
            note(format_args!(
                "note: {} excuses nothing, since it needs no fault and has no probe; to accept every bug \
                 with its symptom, add `report.ignore = [{}]` to the profile",
                ignored.id,
                ignored.profile_entry()
            ));
        }
        known.extend(on_base.map(|on_base| Known { bug, on_base }));
    }
    Ok(known)
}

/// The symptoms that earlier hunts have shown the base to have. Also whether it has been the base of a gate
/// with this profile, so that its common violations are among those.
pub fn symptoms_of_base(
    state: &State,
    goal: &Goal,
    system: &Catalog,
    (change, base): (Change<'_>, &BuildId),
) -> Result<(BTreeSet<FailureType>, bool)> {
    let mut campaigns = state.campaigns()?;
    campaigns.retain(|campaign| campaign.catalog.is_of_same_system(system));
    let (mut symptoms, mut of_other_bases) = (BTreeSet::new(), BTreeSet::new());
    // Every occurrence counts, as on a farm, since a later hunt of another build unlearns nothing.
    let latest = state.latest_findings()?.into_iter();
    let histories = latest.map(|stored| state.history(&stored.finding.id));
    let occurrences = histories.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
    let profile = Profile::digest(&goal.profile);
    for StoredFinding { finding, campaign, build_id, profile: its, .. } in occurrences {
        // A colleague's gate under another profile must not change what these seeds do.
        let is_apart = build_id != *base && Profile::digest(&its) != profile;
        if is_apart || campaigns.iter().all(|own| own.id != campaign) {
            continue;
        }
        let compared_with = finding.attribution.as_ref().and_then(|found| found.base.as_ref());
        if build_id == *base || (finding.is_inherited() && compared_with == Some(base)) {
            symptoms.insert(finding.failure_type);
        } else if finding.is_inherited() && finding.failure_type.kind == FailureKind::Violation {
            of_other_bases.insert(finding.failure_type);
        }
    }
    for symptom in &of_other_bases - &symptoms {
        match change.base_still_shows(&symptom, &earlier_receipts(state, goal, &symptom)?) {
            // Each failure needs its receipt anyway, so what is found within the budget will do.
            Err(TriageError::Stopped) => break,
            shows => symptoms.extend(shows?.then_some(symptom)),
        }
    }
    let earlier = campaigns.into_iter().map(|campaign| campaign.goal).find(|earlier| {
        earlier.base.as_ref() == Some(base)
            && Profile::digest(&earlier.profile) == profile
            && earlier.reporting().properties == goal.reporting().properties
    });
    let is_known = earlier.is_some();
    symptoms.extend(earlier.into_iter().flat_map(|earlier| earlier.gate.symptoms));
    Ok((symptoms, is_known))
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
