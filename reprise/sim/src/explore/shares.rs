//! Divides the CPU among the specialists.
//!
//! Each has a base share. Its *yield* is the new features that its plans have lately found for
//! their cost. A specialist with the mean yield gets its base share, one with none gets half of
//! that, and none gets more than double. So results move the shares, and starve nobody. The range
//! is narrow because new features are only a rough guide to bugs.

use super::specialists::{FOR_RUNBOOKS, FOR_SAFETY, FOR_SERVICE, SPECIALISTS};
use crate::profile::Rules;
use crate::{AVAILABILITY, Rng};
use reprise_plan::{Catalog, FaultKind};
use std::collections::BTreeMap;

/// The factor, in percent, by which yield can scale a base share.
const FACTOR_MIN_PERCENT: u32 = 50;
const FACTOR_MAX_PERCENT: u32 = 200;
/// A hunt that leaves out the check of service divides the shares that serve it by this. They keep
/// some, since heavy load finds other bugs too.
const SERVICE_LEFT_OUT: u32 = 4;
/// And it multiplies the shares for safety by this. See journal/regroupings-and-held-steps.md.
const SAFETY_FAVOURED: u32 = 6;
/// Once a specialist has used this many events, its record is halved, so that old results fade.
const RECENT_EVENTS: u64 = 4_000_000;
/// A factor is moved a quarter of the way to what the yields say, once in this many runs.
const RUNS_PER_UPDATE: u64 = 128;

/// What somebody who takes turns has used.
#[derive(Default)]
pub(super) struct Spent {
    /// The total, with each run's cost divided by the share at the time.
    weighted_cost: u64,
    /// Each starts as if it had made this part of a run. Otherwise processes that make few runs
    /// would all give one to everybody, in the same order, whatever the shares.
    handicap_percent: u64,
}

impl Spent {
    pub fn new(rng: &mut Rng) -> Spent {
        Spent { weighted_cost: 0, handicap_percent: rng.between(1, 100) }
    }

    pub fn add(&mut self, events: u64, share: u64) {
        self.weighted_cost += events * 10_000 / share.max(1);
    }

    /// The lowest has the next turn.
    pub fn place(&self, usual_cost: u64, share: u64) -> u64 {
        self.weighted_cost + usual_cost * self.handicap_percent * 100 / share
    }
}

struct Account {
    base: u32,
    factor_percent: u32,
    spent: Spent,
    recent_cost: u64,
    recent_reward: u64,
}

impl Account {
    fn share(&self) -> u64 {
        u64::from(self.base * self.factor_percent)
    }
}

/// Specialists are named by their place in [`SPECIALISTS`].
pub(super) struct Shares {
    accounts: Vec<Account>,
    runs: u64,
    /// The sum of the base shares as the profile gives them.
    planned: u32,
}

impl Shares {
    pub fn new(rules: &Rules, catalog: &Catalog, rng: &mut Rng) -> Shares {
        let Rules { guided, variant, report, .. } = rules;
        let has_steps = !catalog.runbook.is_empty() && rules.allows(FaultKind::Operator);
        let properties = &report.properties;
        let checks_service =
            properties.is_empty() || properties.iter().any(|it| it == AVAILABILITY.0);
        let mut planned = 0;
        let older = |name| guided.fresh_percent.filter(|_| name == "random");
        let accounts = SPECIALISTS.iter().map(|it| {
            let share = if it.name == FOR_RUNBOOKS && !has_steps { 0 } else { it.share };
            let usual = if variant.is_empty() { share } else { it.share_in_variants };
            let base = guided.shares.get(it.name).copied().or(older(it.name)).unwrap_or(usual);
            planned += base;
            let base = match checks_service {
                false if FOR_SERVICE.contains(&it.name) => base.div_ceil(SERVICE_LEFT_OUT),
                false if FOR_SAFETY.contains(&it.name) && variant.is_empty() => {
                    base * SAFETY_FAVOURED
                }
                _ => base,
            };
            // One that only some kinds of system use leaves the luck of the others alone.
            let spent = if share + base == 0 { Spent::default() } else { Spent::new(rng) };
            Account { base, factor_percent: 100, spent, recent_cost: 0, recent_reward: 0 }
        });
        Shares { accounts: accounts.collect(), runs: 0, planned }
    }

    /// What is left of a variant's share, which shrinks with those of its specialists.
    pub fn scale(&self, share: u32) -> u64 {
        let left: u32 = self.accounts.iter().map(|it| it.base).sum();
        (u64::from(share) * u64::from(left.max(1))).div_ceil(self.planned.max(1).into())
    }

    /// The specialist that is furthest behind its share, unless all are switched off.
    pub fn next(&self, usual_cost: u64) -> Option<usize> {
        let enabled = self.accounts.iter().enumerate().filter(|(_, account)| account.base > 0);
        enabled
            .min_by_key(|(_, it)| it.spent.place(usual_cost, it.share()))
            .map(|(specialist, _)| specialist)
    }

    /// Charges a specialist this many events.
    pub fn charge(&mut self, specialist: usize, events: u64) {
        let account = &mut self.accounts[specialist];
        account.spent.add(events, account.share());
        account.recent_cost += events;
        if account.recent_cost > RECENT_EVENTS {
            (account.recent_cost, account.recent_reward) =
                (account.recent_cost / 2, account.recent_reward / 2);
        }
    }

    /// Credits a specialist with what one of its runs found.
    pub fn reward(&mut self, specialist: usize, reward: u64) {
        self.accounts[specialist].recent_reward += reward;
        self.runs += 1;
        if self.runs.is_multiple_of(RUNS_PER_UPDATE) {
            self.update();
        }
    }

    fn update(&mut self) {
        let sum = |part: fn(&Account) -> u64| self.accounts.iter().map(part).sum::<u64>() as u128;
        let (cost, reward) = (sum(|it| it.recent_cost), sum(|it| it.recent_reward));
        for account in &mut self.accounts {
            let half = u128::from(account.recent_reward) * cost * 50;
            if let Some(half) = half.checked_div(u128::from(account.recent_cost) * reward) {
                let goal = (50 + half).clamp(FACTOR_MIN_PERCENT.into(), FACTOR_MAX_PERCENT.into());
                account.factor_percent = (account.factor_percent * 3 + goal as u32 + 2) / 4;
            }
        }
    }

    /// Each specialist's present share, as a percentage of its base share.
    pub fn factors(&self) -> BTreeMap<String, u32> {
        let named = SPECIALISTS.iter().zip(&self.accounts);
        named.map(|(specialist, it)| (specialist.name.into(), it.factor_percent)).collect()
    }

    /// Starts from saved factors, whose names and values may be anything.
    pub fn set_factors(&mut self, factors: &BTreeMap<String, u32>) {
        for (specialist, account) in SPECIALISTS.iter().zip(&mut self.accounts) {
            let saved = factors.get(specialist.name).copied().unwrap_or(100);
            account.factor_percent = saved.clamp(FACTOR_MIN_PERCENT, FACTOR_MAX_PERCENT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The runs that each specialist gets of 20,000, if only the first ever finds anything.
    fn runs_with(bases: &[u32]) -> Vec<u64> {
        let account = |&base| Account {
            base,
            factor_percent: 100,
            spent: Spent::default(),
            recent_cost: 0,
            recent_reward: 0,
        };
        let mut shares =
            Shares { accounts: bases.iter().map(account).collect(), runs: 0, planned: 0 };
        let mut runs = vec![0; bases.len()];
        for _ in 0..20_000 {
            let specialist = shares.next(5_000).unwrap();
            runs[specialist] += 1;
            shares.charge(specialist, 5_000);
            shares.reward(specialist, u64::from(specialist == 0));
        }
        runs
    }

    #[test]
    fn a_specialist_that_finds_things_gains_and_the_others_are_not_starved() {
        let runs = runs_with(&[10, 10, 10, 0]);
        assert!(runs[0] > 2 * runs[1], "{runs:?}");
        assert!(runs[1] > 20_000 / 3 / 2 && runs[2] > 20_000 / 3 / 2, "{runs:?}");
        assert_eq!(runs[3], 0, "a share of zero switches a specialist off");
    }
}
