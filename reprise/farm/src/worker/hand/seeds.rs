//! Checking a range of seeds, and making the short runs that go with them.

use super::process::{Report, Trouble, is_winding_up};
use crate::api::{Assignment, CorpusPart, FarmId, Witness};
use reprise_campaign::guided::{Searcher, Shared};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::Runner;
use reprise_driver::triage::Class;
use reprise_plan::{Catalog, Failure, Seed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// See [`Shared::new`]. It is small, since each of a farm's cores counts for itself.
const RECORDED_PER_CLASS: u64 = 16;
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
    known: &[Class],
    search: &mut Option<CampaignSearch>,
    report: &mut Report,
) -> Result<(), Trouble> {
    let catalog = runner.catalog()?;
    search.take_if(|search| search.campaign != *campaign);
    let CampaignSearch { searcher, .. } = search.get_or_insert_with(|| {
        let shared = Arc::new(Mutex::new(Shared::new(build_id, RECORDED_PER_CLASS)));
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
    for seed in seeds.numbers().map(Seed).take_while(|_| !is_winding_up()) {
        let blame = |error: Trouble| format!("seed {seed}: {error}");
        let cpu = match goal.mode {
            Mode::Guided => Duration::ZERO,
            _ => check_reference(runner, goal, &catalog, seed, known, report).map_err(blame)?,
        };
        searcher.begin_turn(cpu);
        while searcher.has_turn() && !is_winding_up() {
            let mut results = searcher.step(runner).map_err(|error| blame(error.into()))?;
            results.examples.values_mut().for_each(|example| abridge(&mut example.failure));
            if goal.mode == Mode::Guided && !searcher.has_turn() {
                results.add_guided_seed(seed);
            }
            report.piece.batch.append(results);
            report.send_if_due()?;
        }
    }
    report.piece.corpus = corpus.as_ref().map(|CorpusPart { name, .. }| {
        let (name, shares) = (name.clone(), searcher.shared().corpus.shares.clone());
        CorpusPart { name, shares, entries: searcher.take_news(*corpus_room) }
    });
    Ok(())
}

/// Returns the seed's CPU time.
fn check_reference(
    runner: &mut Runner,
    goal: &Goal,
    catalog: &Catalog,
    seed: Seed,
    known: &[Class],
    report: &mut Report,
) -> Result<Duration, Trouble> {
    let mut run = goal.check(runner, seed)?;
    match &mut run.failure {
        Some(failure) => {
            abridge(failure);
            if !known.contains(&Class::of(failure)) {
                report.piece.plans.insert(seed, goal.plan(runner, seed)?);
            }
        }
        None => report.piece.witness = Some(Witness { seed, trace_hash: run.trace_hash }),
    }
    let cpu = run.cpu;
    report.piece.batch.add(catalog, seed, run);
    report.send_if_due()?;
    Ok(cpu)
}

/// Cuts a failure's particulars to what a farm keeps. Its class stays as it is.
pub fn abridge(failure: &mut Failure) {
    failure.evidence.truncate(EVIDENCE_LINES_MAX);
    for line in failure.evidence.iter_mut().chain([&mut failure.summary]) {
        line.truncate(line.floor_char_boundary(LINE_BYTES_MAX));
    }
}
