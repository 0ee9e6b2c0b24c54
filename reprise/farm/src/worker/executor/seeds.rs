//! Checking a range of seeds, and making the short runs that go with them.

use super::corpus::CorpusLink;
use super::process::{LeaseError, Report, is_draining};
use crate::api::{Assignment, FarmId, SpotCheck};
use reprise_campaign::guided::{Searcher, Shared};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::{RunError, Runner};
use reprise_driver::triage::FailureType;
use reprise_plan::{Catalog, Seed};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// See [`Shared::new`]. It is small, since each of a farm's cores counts for itself.
const CHECKED_PER_FAILURE_TYPE: u64 = 16;

/// A core's guided search, which carries on from one lease of a campaign to the next.
pub struct CampaignSearch {
    campaign: FarmId,
    searcher: Searcher,
    corpus: CorpusLink,
    /// Whether it has yet to use its head start.
    is_new: bool,
}

pub fn check(
    runner: &mut Runner,
    (assignment, corpus): (&Assignment, Option<&Path>),
    seeds: SeedRange,
    known: &[FailureType],
    search: &mut Option<CampaignSearch>,
    report: &mut Report,
) -> Result<(), LeaseError> {
    let (Assignment { campaign, build_id, goal, search: terms, .. }, catalog) =
        (assignment, runner.catalog()?);
    search.take_if(|search| search.campaign != *campaign);
    let search = search.get_or_insert_with(|| {
        let shared = Arc::new(Mutex::new(Shared::new(build_id, CHECKED_PER_FAILURE_TYPE)));
        let mut searcher =
            Searcher::new(shared, catalog.clone(), goal, Seed(seeds.numbers().start));
        searcher.advance_credit_by(terms.head_start);
        CampaignSearch { campaign: *campaign, searcher, corpus: CorpusLink::new(), is_new: true }
    });
    search.searcher.shared().corpus.replays_one_in = terms.replays_one_in;
    search.corpus.open(corpus);
    for seed in seeds.numbers().map(Seed).take_while(|_| !is_draining()) {
        report.suspect = Some(seed);
        let blame = |error: LeaseError| format!("seed {seed}: {error}");
        if std::mem::take(&mut search.is_new) {
            search.make_short_runs(runner, assignment, seed, report).map_err(blame)?;
            if is_draining() {
                break;
            }
        }
        let cpu = match goal.mode {
            Mode::Guided => Duration::ZERO,
            _ => check_reference(runner, goal, &catalog, seed, known, report).map_err(blame)?,
        };
        search.searcher.add_credit(cpu);
        search.make_short_runs(runner, assignment, seed, report).map_err(blame)?;
        // A guided seed gets its result last, so that the result stands for its short runs too.
        if goal.mode == Mode::Guided && goal.checks_seeds() && !search.searcher.has_credit() {
            check_reference(runner, goal, &catalog, seed, known, report).map_err(blame)?;
        }
    }
    report.suspect = None;
    search.corpus.offer(&mut search.searcher, terms, &mut report.piece, true);
    Ok(())
}

impl CampaignSearch {
    /// For as long as the search has credit.
    fn make_short_runs(
        &mut self,
        runner: &mut Runner,
        Assignment { goal, search: terms, .. }: &Assignment,
        seed: Seed,
        report: &mut Report,
    ) -> Result<(), LeaseError> {
        let CampaignSearch { searcher, corpus, .. } = self;
        while searcher.has_credit() && !is_draining() {
            corpus.read_on(searcher);
            let mut results = searcher.step(runner).inspect_err(|error| {
                // Only a limit is held against the seed that a short run follows.
                report.suspect.take_if(|_| !matches!(error, RunError::Ended(_)));
            })?;
            if !goal.checks_seeds() && !searcher.has_credit() {
                results.add_guided_seed(seed);
            }
            report.piece.batch.append(results);
            report.piece.short_runs_left = searcher.time_left();
            corpus.offer(searcher, terms, &mut report.piece, false);
            report.send_if_due()?;
        }
        Ok(())
    }
}

/// Returns the seed's CPU time.
fn check_reference(
    runner: &mut Runner,
    goal: &Goal,
    catalog: &Catalog,
    seed: Seed,
    known: &[FailureType],
    report: &mut Report,
) -> Result<Duration, LeaseError> {
    let run = goal.check(runner, seed).inspect_err(|error| {
        // A profile that is refused for one seed is refused for all.
        report.suspect.take_if(|_| matches!(error, RunError::Invalid(_)));
    })?;
    match &run.failure {
        Some(failure) => {
            if !known.contains(&FailureType::of(failure)) {
                // The failure counts even without its plan, which the farm then asks for.
                report.piece.plans.extend(goal.plan(runner, seed).ok().map(|plan| (seed, plan)));
            }
        }
        None => report.piece.spot_check = Some(SpotCheck { seed, trace_hash: run.trace_hash }),
    }
    let cpu = run.cpu;
    report.piece.batch.append(goal.results_of(runner, catalog, seed, run)?);
    // It is not known yet how many short runs follow, but they take longer than it did.
    report.piece.short_runs_left = if goal.mode == Mode::Mixed { 2 * cpu } else { Duration::ZERO };
    report.send_if_due()?;
    Ok(cpu)
}
