//! `hunt --base`, which fails only for the bugs that a change brought.
//!
//! It hunts in *rounds*, each of which is an ordinary campaign, here or on a farm. A round stops at its
//! first finding, which is then compared with the base. If the base has that bug, the next round
//! ignores it. Every round has the whole budget, since one that is cut short has hardly searched. In
//! the end the failures that were put down to old bugs are compared with the base too, since a new bug
//! may look just like one of those. See journal/gate.md.

mod base;
mod checkout;
mod excuses;
mod judge;
mod later_twins;
mod outside;

pub use base::Base;
pub use later_twins::look_for_later_twins;

use crate::jobs::Jobs;
use anyhow::Result;
use judge::Judge;
use reprise_campaign::{CampaignId, CampaignStatus, Goal, Report, SeedRange, State, Totals};
use reprise_driver::runner::Build;
use reprise_farm::Loan;
use std::sync::Arc;
use std::time::Duration;

/// After so many rounds, or once they have together used the budget, one more runs to its limit
/// whatever it finds.
const ROUNDS_MAX: usize = 24;
/// Keeps the seeds of the rounds apart.
const SEEDS_PER_ROUND: u64 = 1 << 40;

/// Returns the last round, whose report has the verdict. `hunt` makes a round. `copy_again` gives
/// a round's new copy, if it has had a late failure.
pub fn run(
    state: &State,
    [base, head]: [&Build; 2],
    (wanted, jobs, loan): (&Goal, Jobs, Option<Arc<Loan>>),
    mut hunt: impl FnMut(&Goal) -> Result<CampaignId>,
    copy_again: impl Fn(CampaignId) -> Result<Option<CampaignId>>,
) -> Result<CampaignId> {
    let mut goal = Goal {
        base: Some(base.id().clone()),
        first: true,
        // Only a shrunk plan tells one bug from another, and it may be the base's bug.
        limits_shrinking: false,
        ..wanted.clone()
    };
    let mut judge = Judge::new(state, [base, head], wanted, jobs, loan);
    let (mut rounds, mut has_failed) = (Vec::new(), false);
    let mut left = [wanted.budget, wanted.time_limit];
    let last = loop {
        let round = hunt(&goal)?;
        let report = Report::read(state, round)?;
        if report.status != CampaignStatus::Finished {
            return Ok(round);
        }
        let is_spent = deduct(&mut left, &report.totals);
        let inherited = judge.attribute_findings(&report, is_spent)?;
        let findings = Vec::from_iter(state.findings(round)?.into_iter().map(|it| it.finding));
        has_failed |= has_a_bug_that_counts(state, round)?;
        let has_stopped =
            goal.first && findings.iter().any(|it| goal.looks_for(&it.recorded_type()));
        if !has_stopped || (has_failed && wanted.first) {
            break round;
        }
        rounds.push(round);
        goal.ignore_too(inherited);
        goal.first = !has_failed && !is_spent && rounds.len() < ROUNDS_MAX;
        goal.recheck &= !has_rechecked_all(state, &report)?;
        goal.shrink &= !is_spent;
        if !goal.named_seeds {
            goal.seeds = SeedRange::new(goal.seeds.numbers().start + SEEDS_PER_ROUND, u64::MAX)?;
        }
    };
    let all = [&rounds[..], &[last]].concat();
    let mut has_news = !(has_failed && wanted.first);
    while std::mem::take(&mut has_news) {
        judge.look_for_new_bugs(&all)?;
        judge.attribute_unsupported_runs(&all)?;
        for &round in &all {
            has_failed |= has_a_bug_that_counts(state, round)?;
        }
        for &round in all.iter().filter(|_| !has_failed) {
            let Some(copy) = copy_again(round)? else { continue };
            let report = Report::read(state, copy)?;
            if report.status != CampaignStatus::Finished {
                return Ok(copy);
            }
            judge.attribute_findings(&report, true)?;
            has_news = true;
        }
    }
    state.conclude(last, &rounds)?;
    Ok(last)
}

fn has_a_bug_that_counts(state: &State, round: CampaignId) -> Result<bool> {
    Ok(state
        .findings(round)?
        .iter()
        .any(|it| it.finding.counts() && it.finding.failure.kind.is_bug()))
}

/// A round that stops at its first finding may not get to every earlier finding.
fn has_rechecked_all(state: &State, Report { campaign, rechecks, .. }: &Report) -> Result<bool> {
    let tasks = state.recheck_tasks(&campaign.build_id, &campaign.catalog, Some(campaign.id))?;
    let is_done = |id| rechecks.iter().any(|it| it.id == id);
    Ok(tasks.into_iter().all(|task| is_done(task.finding.id))
        && rechecks.iter().all(|it| it.error.is_none()))
}

/// Takes what a round has spent on searching off the CPU time and the real time that are `left`, and
/// says whether one is used up.
fn deduct(left: &mut [Option<Duration>; 2], totals: &Totals) -> bool {
    let cpu = totals.cpu.saturating_sub(totals.shrink_cpu + totals.recheck_cpu);
    let share = cpu.div_duration_f64(totals.cpu.max(Duration::from_micros(1)));
    for (left, used) in left.iter_mut().zip([cpu, totals.elapsed.mul_f64(share)]) {
        *left = left.map(|it| it.saturating_sub(used));
    }
    left.contains(&Some(Duration::ZERO))
}
