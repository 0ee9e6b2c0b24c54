//! An inherited bug keeps the name that it has on the base, however many gates meet it.

use anyhow::Result;
use reprise_campaign::{Finding, Label, Report, State, StoredFinding};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;

/// The name of an earlier finding with the symptom of this inherited one, unless that is known by one already.
///
/// A hunt of the base would have listed both as one. Failing that, a gate of another base will do, if no
/// recheck has had its say on that gate's finding.
pub fn name_on_base(
    (state, report): (&State, &Report),
    base: &BuildId,
    finding: &Finding,
) -> Result<Option<FindingId>> {
    if finding.label != Label::New || finding.set_apart.is_some() || !finding.is_inherited() {
        return Ok(None);
    }
    let campaign = &report.campaign;
    let is_alike = |stored: &StoredFinding| {
        stored.campaign != campaign.id && stored.finding.recorded_type() == finding.failure_type
    };
    let mut candidates = Vec::new();
    for latest in state.latest_findings()?.into_iter().filter(is_alike) {
        let id = latest.finding.id;
        let is_rechecked = report.rechecks.iter().any(|recheck| recheck.id == id);
        for stored in state.history(&id)?.into_iter().filter(is_alike) {
            let compared_with =
                stored.finding.attribution.as_ref().and_then(|own| own.base.as_ref());
            let distance = match stored.finding.is_inherited() {
                _ if stored.build_id == *base => 0,
                true if compared_with == Some(base) => 1,
                true if !is_rechecked => 2,
                _ => continue,
            };
            if state.campaign(stored.campaign)?.catalog.is_of_same_system(&campaign.catalog) {
                candidates.push((distance, stored.campaign, id.clone()));
            }
        }
    }
    Ok(candidates.into_iter().min().map(|(.., id)| id))
}
