//! Writes a grouper's findings, and adds the jobs that shrink and draw them.

use super::{Snapshot, is_quiet};
use crate::api::{Ending, FarmId, FindingSummary, Priority};
use crate::database::sql::{Json, Packed, values};
use crate::database::state::{JobKind, is_unfinished_run};
use crate::database::transaction::Transaction;
use crate::database::{Error, compaction};
use reprise_campaign::Finding;
use reprise_plan::{Plan, Seed};

/// A page takes some hundreds of kilobytes.
const DIAGRAMS_MAX: usize = 32;
/// At the end, so many of the first findings get theirs.
const FINAL_DIAGRAMS_MAX: usize = 300;

pub(super) struct Conclusion {
    /// The findings with their seeds, if they are to be replaced.
    pub findings: Option<Vec<(Finding, Vec<Seed>)>>,
    pub to_shrink: Vec<(Seed, Option<Plan>)>,
    /// Whether these are the campaign's final findings.
    pub is_final: bool,
}

impl Conclusion {
    pub fn is_empty(&self) -> bool {
        self.findings.is_none() && self.to_shrink.is_empty()
    }
}

pub(super) fn publish(
    tx: &mut Transaction<'_>,
    grouper: u64,
    snapshot: &Snapshot,
    conclusion: Conclusion,
) -> Result<(), Error> {
    let id = snapshot.id;
    let Some(progress) = tx.campaigns.get(&id) else { return Ok(()) };
    if progress.finished.is_some() || progress.claim.is_none_or(|claim| claim.grouper != grouper) {
        return Ok(());
    }
    // A late failure may have come while the snapshot was being grouped.
    let is_current = progress.grouping_input() == snapshot.progress.grouping_input();
    let is_final = conclusion.is_final && is_current && is_quiet(tx, id);
    let wants_jobs = !progress.is_abandoned() && progress.priority != Priority::Canary;
    for (seed, plan) in conclusion.to_shrink.into_iter().filter(|_| wants_jobs) {
        tx.add_job(id, JobKind::Shrink(seed), None, &plan);
    }
    let Some(findings) = conclusion.findings else { return Ok(()) };
    replace_findings(tx, id, &findings);
    let can_draw = |it: &Finding| (it.shrunk || is_final) && !is_unfinished_run(&it.failure);
    for (finding, _) in
        findings.iter().filter(|(it, _)| wants_jobs && can_draw(it)).take(FINAL_DIAGRAMS_MAX)
    {
        let drawn = &mut tx.campaigns.row(id).drawn;
        if (is_final || drawn.len() < DIAGRAMS_MAX) && drawn.insert(finding.example_seed) {
            tx.add_job(id, JobKind::Diagram(finding.example_seed), None, finding);
        }
    }
    if is_final {
        drop_unwanted_diagrams(tx, id, &findings);
        compaction::compact(tx.sql, id, tx.farm.serial)?;
        let progress = tx.campaigns.row(id);
        (progress.finished, progress.claim) = (Some(tx.now), None);
        let (checked, failed) = (progress.seeds_checked, progress.seeds_failed);
        tracing::info!(campaign = %id, checked, failed, findings = findings.len(), "finished");
    }
    Ok(())
}

/// Ends a campaign whose failures cannot be grouped. They stay on record.
pub(super) fn give_up(tx: &mut Transaction<'_>, id: FarmId, error: &Error) -> Result<(), Error> {
    if tx.campaigns.get(&id).is_some_and(|progress| progress.finished.is_none()) {
        let why =
            format!("its failures cannot be grouped, because {error}; see the coordinators' logs");
        tx.abandon(id, Ending::Broken(why.clone()))?;
        let progress = tx.campaigns.row(id);
        (progress.ending, progress.finished) = (Some(Ending::Broken(why)), Some(tx.now));
        progress.claim = None;
    }
    Ok(())
}

/// Those of examples that smaller ones have replaced.
fn drop_unwanted_diagrams(tx: &mut Transaction<'_>, id: FarmId, findings: &[(Finding, Vec<Seed>)]) {
    let is_wanted = |seed: Seed| findings.iter().any(|(it, _)| it.example_seed == seed);
    tx.jobs.retain(|_, job| {
        let is_unwanted = matches!(job.kind, JobKind::Diagram(seed) if !is_wanted(seed));
        job.campaign != id || job.leased || !is_unwanted
    });
    tx.sql.change(
        "DELETE FROM diagrams WHERE campaign = $1
         AND seed NOT IN (SELECT seed FROM findings WHERE campaign = $1)",
        values![id],
    );
}

fn replace_findings(tx: &mut Transaction<'_>, campaign: FarmId, findings: &[(Finding, Vec<Seed>)]) {
    let progress = tx.campaigns.row(campaign);
    progress.findings = findings.len();
    progress.findings_shrunk = findings.iter().filter(|(finding, _)| finding.shrunk).count();
    tx.sql.change("DELETE FROM findings WHERE campaign = $1", values![campaign]);
    for (place, (finding, seeds)) in findings.iter().enumerate() {
        let summary = FindingSummary::of(finding, finding.label, campaign);
        tx.sql.change(
            "INSERT INTO findings VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)",
            values![
                campaign,
                &*finding.id.0,
                place,
                &*progress.system,
                Json(summary),
                Json(&finding.failure_type),
                finding.example_seed,
                Json(finding),
                Packed(to_gaps(seeds)),
            ],
        );
    }
}

/// Sorted seeds as the differences between them, which compress to a byte or less each.
fn to_gaps(seeds: &[Seed]) -> Vec<u64> {
    let gap = |last: &mut u64, &Seed(seed): &Seed| Some(seed - std::mem::replace(last, seed));
    seeds.iter().scan(0, gap).collect()
}

pub(crate) fn from_gaps(gaps: Vec<u64>) -> Vec<Seed> {
    let seed = |last: &mut u64, gap| {
        *last += gap;
        Some(Seed(*last))
    };
    gaps.into_iter().scan(0, seed).collect()
}
