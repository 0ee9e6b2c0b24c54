//! Writes a grouper's findings, and adds the jobs that shrink and draw them.

use super::{CLAIM_LIFE, Snapshot, is_quiet};
use crate::api::{Ending, FarmId, FindingSummary, Priority};
use crate::database::sql::{Json, Packed, values};
use crate::database::state::{JobKind, is_unfinished_run};
use crate::database::transaction::Transaction;
use crate::database::{Error, compaction, read, tracking};
use reprise_campaign::{Finding, WorkDone};
use reprise_plan::{Plan, Seed};

/// A page takes some hundreds of kilobytes.
const DIAGRAMS_MAX: usize = 32;
/// At the end, so many of the first findings get theirs.
const FINAL_DIAGRAMS_MAX: usize = 300;
/// Findings are written under the lock, so no more than this in one transaction.
const PAGE: usize = 500;
/// The place of the findings that a page has displaced.
const LAST_PLACE: usize = i32::MAX as usize;

/// The place of a finding, and those from there on.
type Page<'a> = (usize, &'a [(Finding, Vec<Seed>)]);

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

    /// The pages of findings to write before [`publish`], which writes the last.
    pub fn early_pages(&self) -> impl Iterator<Item = Page<'_>> {
        let findings = self.findings.as_deref().unwrap_or_default();
        (0..).step_by(PAGE).zip(findings[..last_page(findings.len())].chunks(PAGE))
    }
}

fn last_page(findings: usize) -> usize {
    findings.saturating_sub(1) / PAGE * PAGE
}

fn is_claimed_by(tx: &Transaction<'_>, grouper: u64, id: FarmId) -> bool {
    let unfinished = tx.campaigns.get(&id).filter(|it| it.finished.is_none());
    unfinished.and_then(|it| it.claim).is_some_and(|claim| claim.grouper == grouper)
}

pub(super) fn publish_page(tx: &mut Transaction<'_>, grouper: u64, id: FarmId, page: Page<'_>) {
    if is_claimed_by(tx, grouper, id) {
        let claim = tx.campaigns.row(id).claim.as_mut().expect("it is claimed");
        claim.until = claim.until.max(tx.now + CLAIM_LIFE);
        write_page(tx, id, page);
    }
}

pub(super) fn publish(
    tx: &mut Transaction<'_>,
    grouper: u64,
    snapshot: &Snapshot,
    conclusion: Conclusion,
) -> Result<(), Error> {
    let id = snapshot.id;
    if !is_claimed_by(tx, grouper, id) {
        return Ok(());
    }
    let progress = &tx.campaigns[&id];
    // A late failure may have come while the snapshot was being grouped.
    let is_current = progress.grouping_input() == snapshot.progress.grouping_input();
    let is_final = conclusion.is_final && is_current && is_quiet(tx, id);
    let wants_jobs = !progress.is_abandoned() && progress.priority != Priority::Canary;
    for (seed, plan) in conclusion.to_shrink.into_iter().filter(|_| wants_jobs) {
        tx.add_job(id, JobKind::Shrink(seed), None, &plan);
    }
    let Some(findings) = conclusion.findings else { return Ok(()) };
    let last = last_page(findings.len());
    replace_findings(tx, id, (last, &findings[last..]));
    let awaits_comparison = tx.campaigns[&id].awaits_comparison();
    let has_names = (is_final || snapshot.progress.rechecking == 0) && !awaits_comparison;
    tracking::note_change(tx.sql, id, has_names);
    let progress = tx.campaigns.row(id);
    (progress.findings, progress.seeds_grouped) = (findings.len(), snapshot.progress.seeds_failed);
    progress.findings_shrunk = findings.iter().filter(|(finding, _)| finding.shrunk).count();
    if wants_jobs && !awaits_comparison {
        queue_diagrams(tx, id, findings.iter().map(|(finding, _)| finding), is_final);
    }
    if is_final {
        drop_unwanted_diagrams(tx, id, &findings);
        compaction::compact(tx.sql, id, tx.campaigns[&id].last_serial(id))?;
        let has_passed =
            findings.iter().all(|(it, _)| !it.counts()) && has_reached_its_goal(tx, id)?;
        let progress = tx.campaigns.row(id);
        (progress.finished, progress.claim, progress.has_passed) = (Some(tx.now), None, has_passed);
        let (checked, failed) = (progress.seeds_checked, progress.seeds_failed);
        tracing::info!(campaign = %id, checked, failed, findings = findings.len(), "finished");
        if awaits_comparison {
            tx.begin_comparison(id);
        }
        tx.queue_coverage(id)?;
    }
    Ok(())
}

/// Has workers draw the pages of these findings. Until they are `is_final`, only a few shrunk ones get theirs.
pub(in crate::database) fn queue_diagrams<'a>(
    tx: &mut Transaction<'_>,
    id: FarmId,
    findings: impl Iterator<Item = &'a Finding>,
    is_final: bool,
) {
    let can_draw = |own: &&Finding| (own.shrunk || is_final) && !is_unfinished_run(&own.failure);
    for finding in findings.filter(can_draw).take(FINAL_DIAGRAMS_MAX) {
        let drawn = &mut tx.campaigns.row(id).drawn;
        if (is_final || drawn.len() < DIAGRAMS_MAX) && drawn.insert(finding.example_seed) {
            tx.add_job(id, JobKind::Diagram(finding.example_seed), None, finding);
        }
    }
}

/// Judges a campaign whose findings all have excuses, as its hunt will.
fn has_reached_its_goal(tx: &mut Transaction<'_>, id: FarmId) -> Result<bool, Error> {
    let progress = &tx.campaigns[&id];
    if !matches!(progress.ending, Some(Ending::Complete | Ending::Limit)) {
        return Ok(false);
    }
    let asked = tx.sql.later("SELECT catalog, goal FROM campaigns WHERE id = $1", values![id]);
    let rechecks = tx.sql.later("SELECT recheck FROM rechecks WHERE campaign = $1", values![id]);
    let totals = read::tally(tx.sql, id)?.totals;
    let (Json(catalog), Json(goal)) = asked.one()?;
    let rechecks = &Vec::from_iter(rechecks.rows()?.into_iter().map(|Json(it)| it));
    let (goal, catalog, totals) = (&goal, &catalog, &totals);
    let done = WorkDone { goal, catalog, totals, rechecks, counting: &[], is_compared: false };
    Ok(done.shortfall().is_none())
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
        tracking::note_change(tx.sql, id, true);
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

/// Writes the last page of a list.
pub(super) fn replace_findings(tx: &mut Transaction<'_>, campaign: FarmId, page: Page<'_>) {
    write_page(tx, campaign, page);
    let delete = "DELETE FROM findings WHERE campaign = $1 AND place >= $2";
    tx.sql.change(delete, values![campaign, page.0 + page.1.len()]);
}

/// Puts a page in its place. The findings that were there may belong on a later one, and no reader must
/// miss them meanwhile, so they move to the end of the list.
fn write_page(tx: &mut Transaction<'_>, campaign: FarmId, (from, page): Page<'_>) {
    let progress = &tx.campaigns[&campaign];
    tx.sql.change(
        "UPDATE findings SET place = $4 WHERE campaign = $1 AND place >= $2 AND place < $3",
        values![campaign, from, from + page.len(), LAST_PLACE],
    );
    for (place, (finding, seeds)) in (from..).zip(page) {
        let summary = FindingSummary::of(finding, finding.label, campaign);
        tx.sql.change(
            "INSERT INTO findings VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)
             ON CONFLICT (campaign, id) DO UPDATE
             SET place = $3, summary = $5, failure_type = $6, seed = $7, finding = $8, members = $9",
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
pub(crate) fn to_gaps(seeds: &[Seed]) -> Vec<u64> {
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
