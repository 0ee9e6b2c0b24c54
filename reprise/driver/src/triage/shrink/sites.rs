//! Finds the instructions at which an `access_stall` must stop threads.
//!
//! A fault that names few sites stops at each of them often. So the failure becomes likelier as the
//! list gets shorter, and then survives the removal of other faults, and of the time in which the
//! fault used to learn its sites.

use super::search::{Luck, Search};
use crate::triage::TriageError;
use reprise_plan::{Action, Plan};

fn sites_of(plan: &Plan, fault: usize) -> Option<&Vec<String>> {
    match &plan.faults[fault].action {
        Action::AccessStall { sites, .. } => Some(sites),
        _ => None,
    }
}

fn edit_sites(plan: &mut Plan, fault: usize, edit: impl FnOnce(&mut Vec<String>)) {
    if let Action::AccessStall { sites, .. } = &mut plan.faults[fault].action {
        edit(sites);
    }
}

/// Says whether it changed any fault.
pub(super) fn name(search: &mut Search<'_>) -> Result<bool, TriageError> {
    let before = search.plan().faults.clone();
    for fault in 0..before.len() {
        name_latest(search, fault)?;
        let count = |plan: &Plan| sites_of(plan, fault).map_or(0, Vec::len);
        let mut size = count(search.plan());
        while size > 1 && count(search.plan()) > 1 {
            size = size.min(count(search.plan())).div_ceil(2);
            // An empty list would stand for all sites.
            let remove = |plan: &mut Plan, gone: std::ops::Range<usize>| {
                edit_sites(plan, fault, |sites| {
                    if gone.len() < sites.len() {
                        sites.drain(gone);
                    }
                })
            };
            search.sweep(Luck::Retry, size, count, remove)?;
        }
    }
    Ok(search.plan().faults != before)
}

/// The stalls that did the harm are usually among the last before the failure.
fn name_latest(search: &mut Search<'_>, fault: usize) -> Result<(), TriageError> {
    let Some(named) = sites_of(search.plan(), fault) else { return Ok(()) };
    let struck = search.effect(fault).map_or(&[][..], |effect| &effect.sites);
    let counts = (0..).map(|power| 1 << (2 * power)).take_while(|&it| it < struck.len());
    let counts =
        counts.chain([struck.len()]).filter(|&it| it > 0 && (named.is_empty() || it < named.len()));
    let latest = |count: usize| {
        let latest = struck[struck.len() - count..].to_vec();
        search.edited(|plan| edit_sites(plan, fault, |sites| *sites = latest))
    };
    search.try_each(Luck::Retry, counts.map(latest).collect()).map(drop)
}
