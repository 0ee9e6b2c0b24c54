//! Measuring how often a plan serves its purpose, and searching near it for one that does so more.

use super::edits::{nudge, repeated, retarget};
use super::purpose::Purpose;
use anyhow::Result;
use reprise_driver::triage::{Oracle, RunMode, run_lucks, vary, with_luck};
use reprise_plan::{Plan, Span};
use std::fmt;

/// Lucks are tried so many at a time.
const ROUND: u64 = 16;
/// A measurement takes up to so many.
const LUCKS: u64 = 64;
const CHILDREN: usize = 256;
const PARENTS_MIN: usize = 8;
/// So many of a good generation's survivors are measured.
const CONTENDERS: usize = 3;
const REPEATS: [u64; 5] = [2, 4, 8, 12, 16];

/// Under how many lucks a plan has served its purpose.
#[derive(Clone, Copy)]
pub struct Rate {
    shown: u64,
    lucks: u64,
    /// The number of the first that did.
    first_luck: Option<u64>,
}

impl Rate {
    /// Measures a plan.
    pub fn of(oracle: &dyn Oracle, purpose: &Purpose<'_>, plan: &Plan) -> Result<Rate> {
        let mut rate = Rate { shown: 0, lucks: 0, first_luck: None };
        // A plan whose true rate is a quarter begins so well once in 25,000 times.
        while rate.lucks < LUCKS && (rate.lucks == 0 || 4 * rate.shown < 3 * rate.lucks) {
            let lucks = 1 + rate.lucks..1 + rate.lucks + ROUND;
            let runs = run_lucks(oracle, plan, lucks.clone())?;
            purpose.refuse_failures(&runs)?;
            for (run, luck) in runs.iter().zip(lucks) {
                if purpose.is_shown_by(oracle.catalog(), run) {
                    rate.shown += 1;
                    rate.first_luck.get_or_insert(luck);
                }
            }
            rate.lucks += ROUND;
        }
        Ok(rate)
    }

    /// The aim is a quarter. A plan with a lower true rate measures 24 in 64 less than once in 50 times.
    pub fn is_enough(self) -> bool {
        8 * self.shown >= 3 * self.lucks
    }

    pub fn exceeds(self, other: Rate) -> bool {
        self.shown * other.lucks > other.shown * self.lucks
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} lucks", self.shown, self.lucks)
    }
}

/// The best plan that can be found near `saved`. It serves the purpose as it stands.
pub fn strengthen(
    oracle: &dyn Oracle,
    purpose: &Purpose<'_>,
    saved: &Plan,
    generations: u64,
) -> Result<Option<(Plan, Rate)>> {
    let saved = Plan { recorded: None, ..saved.clone() };
    let Some((once, mut best_rate)) = evolve(oracle, purpose, &saved, generations)? else {
        return Ok(None);
    };
    // What is left is a race that no plan can decide, so each run gets several tries at it.
    let mut best = once.clone();
    for times in REPEATS {
        if best_rate.is_enough() {
            break;
        }
        let plan = repeated(&once, times);
        let rate = Rate::of(oracle, purpose, &plan)?;
        if let Some(luck) = rate.first_luck
            && rate.exceeds(best_rate)
            && purpose.admits(oracle, &plan)?
        {
            (best, best_rate) = (with_luck(&plan, luck), rate);
        }
    }
    Ok(Some((best, best_rate)))
}

/// Each child differs a little from its parent, has fresh luck, and runs once. Those that serve the
/// purpose are the next parents. So a plan has descendants in proportion to its rate, even while that
/// is far too low to measure.
fn evolve(
    oracle: &dyn Oracle,
    purpose: &Purpose<'_>,
    saved: &Plan,
    generations: u64,
) -> Result<Option<(Plan, Rate)>> {
    let mut best: Option<(Plan, Rate)> = None;
    let mut parents = vec![saved.clone()];
    let mut rng = fastrand::Rng::with_seed(saved.luck.0);
    for generation in 1..=generations {
        let children = parents.iter().cycle().map(|parent| match rng.u8(..6) {
            0 => vary(parent, oracle.catalog(), rng.u64(..)),
            1 => retarget(&with_luck(parent, rng.u64(1..)), oracle.catalog(), &mut rng),
            _ => nudge(&with_luck(parent, rng.u64(1..)), saved, &mut rng),
        });
        let children = children.take(CHILDREN).filter(|child| is_cheap(child, saved));
        let children = Vec::from_iter(children);
        let runs = oracle.run_batch(&children, RunMode::Once, &|_, _| false)?.runs;
        let tried = runs.iter().flatten().count();
        let survivors = children.into_iter().zip(runs).filter_map(|(child, run)| {
            purpose.is_shown_by(oracle.catalog(), &run?).then_some(child)
        });
        let mut survivors = Vec::from_iter(survivors);
        eprintln!("    generation {generation}: {} of {tried}", survivors.len());
        rng.shuffle(&mut survivors);

        let is_promising = 5 * survivors.len() >= tried || generation == generations;
        // A few survivors may only have been lucky, so they do not replace all their parents.
        let vacancies = PARENTS_MIN.saturating_sub(survivors.len());
        survivors.extend(parents.into_iter().take(vacancies));
        parents = survivors;
        for plan in parents.iter().take(if is_promising { CONTENDERS } else { 0 }) {
            if plan == saved || !purpose.admits(oracle, plan)? {
                continue;
            }
            let rate = Rate::of(oracle, purpose, plan)?;
            if rate.is_enough() {
                return Ok(Some((plan.clone(), rate)));
            }
            if best.as_ref().is_none_or(|(_, best)| rate.exceeds(*best)) {
                best = Some((plan.clone(), rate));
            }
        }
    }
    Ok(best)
}

/// Tests run saved plans, and so does each hunt. Variations of variations would grow without limit.
fn is_cheap(child: &Plan, saved: &Plan) -> bool {
    child.calm_at <= (saved.calm_at - saved.starts_at) * 2 + Span::secs(10)
        && child.workload.rate <= saved.workload.rate.saturating_mul(16)
        && child.workload.bursts.len() <= saved.workload.bursts.len() + 4
}
