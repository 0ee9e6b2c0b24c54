//! Checking a range of seeds, and making the short runs that go with them.

use super::process::{LeaseError, Report, is_draining};
use crate::api::{Assignment, CorpusPart, FarmId, SpotCheck};
use reprise_campaign::guided::{Searcher, Shared};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::Runner;
use reprise_driver::triage::FailureType;
use reprise_plan::{Catalog, Failure, Seed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// See [`Shared::new`]. It is small, since each of a farm's cores counts for itself.
const RECORDED_PER_FAILURE_TYPE: u64 = 16;
/// A panic's message may hold a whole data structure. A replay shows all of it.
const EVIDENCE_LINES_MAX: usize = 100;
const LINE_BYTES_MAX: usize = 1000;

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
        let shared = Arc::new(Mutex::new(Shared::new(build_id, RECORDED_PER_FAILURE_TYPE)));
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
        let blame = |error: LeaseError| format!("seed {seed}: {error}");
        let cpu = match goal.mode {
            Mode::Guided => Duration::ZERO,
            _ => check_reference(runner, goal, &catalog, seed, known, report).map_err(blame)?,
        };
        searcher.add_credit(cpu);
        while searcher.has_credit() && !is_draining() {
            let mut results = searcher.step(runner).map_err(|error| blame(error.into()))?;
            results.examples.values_mut().for_each(|example| abridge(&mut example.failure));
            if goal.mode == Mode::Guided && !searcher.has_credit() {
                results.add_guided_seed(seed);
            }
            report.update.batch.append(results);
            report.send_if_due()?;
        }
    }
    report.update.corpus = corpus.as_ref().map(|CorpusPart { name, .. }| {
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
    let mut run = goal.check(runner, seed)?;
    match &mut run.failure {
        Some(failure) => {
            abridge(failure);
            if !known.contains(&FailureType::of(failure)) {
                report.update.plans.insert(seed, goal.plan(runner, seed)?);
            }
        }
        None => report.update.spot_check = Some(SpotCheck { seed, trace_hash: run.trace_hash }),
    }
    let cpu = run.cpu;
    report.update.batch.add(catalog, seed, run);
    report.send_if_due()?;
    Ok(cpu)
}

/// Cuts a failure's particulars to what a farm keeps. Its failure type stays as it is.
pub fn abridge(failure: &mut Failure) {
    failure.evidence.truncate(EVIDENCE_LINES_MAX);
    for line in failure.evidence.iter_mut().chain([&mut failure.summary]) {
        line.truncate(line.floor_char_boundary(LINE_BYTES_MAX));
    }
}
