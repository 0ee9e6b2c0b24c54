//! Checking a range of seeds, and making the short runs that go with them.

use super::corpus::CorpusLink;
use super::process::{LeaseError, Report, is_draining};
use super::sample::thin_out;
use crate::api::{Assignment, FarmId, SpotCheck, Task};
use reprise_campaign::guided::{Searcher, Shared};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::{RunError, Runner};
use reprise_driver::triage::FailureType;
use reprise_plan::{Catalog, Plan, Seed};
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

impl CampaignSearch {
    /// The search for a lease: the `kept` one, if that is of the same campaign.
    pub fn for_lease<'a>(
        kept: &'a mut Option<CampaignSearch>,
        assignment: &Assignment,
        catalog: &Catalog,
        corpus: Option<&Path>,
    ) -> &'a mut CampaignSearch {
        let Assignment { lease, campaign, build_id, goal, task, search: terms, .. } = assignment;
        kept.take_if(|search| search.campaign != *campaign);
        let search = kept.get_or_insert_with(|| {
            let shared = Arc::new(Mutex::new(Shared::new(build_id, CHECKED_PER_FAILURE_TYPE)));
            let luck =
                if let Task::Seeds { seeds, .. } = task { seeds.numbers().start } else { lease.0 };
            let searcher = Searcher::new(shared, catalog.clone(), goal, Seed(luck));
            CampaignSearch {
                campaign: *campaign,
                searcher,
                corpus: CorpusLink::new(),
                is_new: true,
            }
        });
        search.searcher.shared().corpus.replays_one_in = terms.replays_one_in;
        search.corpus.open(corpus);
        search
    }

    /// Does a [`Task::Seeds`].
    pub fn check_seeds(
        &mut self,
        runner: &mut Runner,
        (assignment, catalog): (&Assignment, &Catalog),
        seeds: SeedRange,
        known: &[FailureType],
        report: &mut Report,
    ) -> Result<(), LeaseError> {
        let Assignment { goal, search: terms, .. } = assignment;
        for (place, seed) in seeds.numbers().map(Seed).enumerate() {
            if is_draining() || (place > 0 && report.is_turn_over()) {
                break;
            }
            report.suspect = Some(seed);
            let blame = |error: LeaseError| format!("seed {seed}: {error}");
            if std::mem::take(&mut self.is_new) {
                self.searcher.advance_credit_by(terms.head_start);
                self.make_short_runs(runner, assignment, Some(seed), report).map_err(blame)?;
                if is_draining() {
                    break;
                }
            }
            let cpu = match goal.mode {
                Mode::Guided => Duration::ZERO,
                _ => check_reference(runner, goal, catalog, seed, known, report).map_err(blame)?,
            };
            self.searcher.add_credit(cpu);
            report.piece.short_runs_left = self.searcher.time_left();
            report.send_if_due().map_err(blame)?;
            self.make_short_runs(runner, assignment, Some(seed), report).map_err(blame)?;
            // A guided seed gets its result last, so that the result stands for its short runs too.
            if goal.mode == Mode::Guided && goal.checks_seeds() && !self.searcher.has_credit() {
                check_reference(runner, goal, catalog, seed, known, report).map_err(blame)?;
                report.send_if_due().map_err(blame)?;
            }
        }
        report.suspect = None;
        self.corpus.offer(&mut self.searcher, terms, &mut report.piece, true);
        Ok(())
    }

    /// Does a [`Task::ShortRuns`].
    pub fn spend(
        &mut self,
        runner: &mut Runner,
        assignment: &Assignment,
        cpu: Duration,
        report: &mut Report,
    ) -> Result<(), LeaseError> {
        self.searcher.take_over_credit(cpu);
        self.make_short_runs(runner, assignment, None, report)?;
        self.corpus.offer(&mut self.searcher, &assignment.search, &mut report.piece, true);
        Ok(())
    }

    /// Does a [`Task::Finish`].
    pub fn finish(
        &mut self,
        runner: &mut Runner,
        plan: &Plan,
        report: &mut Report,
    ) -> Result<(), LeaseError> {
        report.piece.batch.append(self.searcher.finish(runner, plan.clone())?);
        Ok(())
    }

    /// For as long as the search has credit. They may go with a `seed`.
    fn make_short_runs(
        &mut self,
        runner: &mut Runner,
        Assignment { goal, search: terms, .. }: &Assignment,
        seed: Option<Seed>,
        report: &mut Report,
    ) -> Result<(), LeaseError> {
        let CampaignSearch { searcher, corpus, .. } = self;
        // Only a mixed search can leave the rest of a seed's short runs to another lease.
        let must_yield = |report: &Report| goal.mode == Mode::Mixed && report.is_turn_over();
        while searcher.has_credit() && !is_draining() && !must_yield(report) {
            corpus.read_on(searcher);
            let mut results = searcher.step(runner).inspect_err(|error| {
                report.piece.unfinished = searcher.unfinished_plan().map(Box::new);
                // An error before any run says nothing about a seed, unless it is a limit.
                let has_run =
                    report.piece.unfinished.is_some() || matches!(error, RunError::Ended(_));
                report.suspect.take_if(|_| !has_run);
            })?;
            thin_out(&mut results, &terms.sampled);
            if let Some(seed) = seed.filter(|_| !goal.checks_seeds() && !searcher.has_credit()) {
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
    Ok(cpu)
}
