//! Checking a range of seeds, and making the short runs that go with them.

use super::process::{LeaseError, Report, is_draining};
use crate::api::{Assignment, CorpusPart, FarmId, SpotCheck};
use reprise_campaign::guided::{Searcher, Shared};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::{RunError, Runner};
use reprise_driver::triage::FailureType;
use reprise_plan::{Catalog, Seed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// See [`Shared::new`]. It is small, since each of a farm's cores counts for itself.
const CHECKED_PER_FAILURE_TYPE: u64 = 16;

/// A core's guided search, which carries on from one lease of a campaign to the next.
pub struct CampaignSearch {
    campaign: FarmId,
    searcher: Searcher,
}

pub fn check(
    runner: &mut Runner,
    Assignment { campaign, build_id, goal, corpus, corpus_room, .. }: &Assignment,
    seeds: SeedRange,
    known: &[FailureType],
    search: &mut Option<CampaignSearch>,
    report: &mut Report,
) -> Result<(), LeaseError> {
    let catalog = runner.catalog()?;
    search.take_if(|search| search.campaign != *campaign);
    let CampaignSearch { searcher, .. } = search.get_or_insert_with(|| {
        let shared = Arc::new(Mutex::new(Shared::new(build_id, CHECKED_PER_FAILURE_TYPE)));
        let searcher = Searcher::new(shared, catalog.clone(), goal, Seed(seeds.numbers().start));
        CampaignSearch { campaign: *campaign, searcher }
    });
    if let Some(CorpusPart { shares, entries, .. }) = corpus {
        let own = &mut searcher.shared().corpus;
        own.merge(entries.iter().cloned());
        if own.shares.is_empty() {
            own.shares = shares.clone();
        }
    }
    for seed in seeds.numbers().map(Seed).take_while(|_| !is_draining()) {
        report.suspect = Some(seed);
        let blame = |error: LeaseError| format!("seed {seed}: {error}");
        let cpu = match goal.mode {
            Mode::Guided => Duration::ZERO,
            _ => check_reference(runner, goal, &catalog, seed, known, report).map_err(blame)?,
        };
        searcher.add_credit(cpu);
        while searcher.has_credit() && !is_draining() {
            let mut results = searcher.step(runner).map_err(|error| {
                // Only a limit is held against the seed that a short run follows.
                report.suspect.take_if(|_| !matches!(error, RunError::Ended(_)));
                blame(error.into())
            })?;
            if !goal.checks_seeds() && !searcher.has_credit() {
                results.add_guided_seed(seed);
            }
            report.piece.batch.append(results);
            report.send_if_due()?;
        }
        // A guided seed gets its result last, so that the result stands for its short runs too.
        if goal.mode == Mode::Guided && goal.checks_seeds() && !searcher.has_credit() {
            check_reference(runner, goal, &catalog, seed, known, report).map_err(blame)?;
        }
    }
    report.suspect = None;
    report.piece.corpus = corpus.as_ref().map(|CorpusPart { name, .. }| {
        let (name, shares) = (name.clone(), searcher.shared().corpus.shares.clone());
        CorpusPart { name, shares, entries: searcher.take_unshared(*corpus_room) }
    });
    Ok(())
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
    report.send_if_due()?;
    Ok(cpu)
}
