//! Tries a plan's `site_stall` faults wherever the edit may have left [their windows](super::super::windows).
//!
//! A stall in an open window shows the bug only under some luck. So each site is tried in as many variations
//! as the old build needs to be caught several times at its own site.

use super::{ExtendedSearch, NUMBERS_FROM, ROUND, SWEEP_EVENTS_MAX};
use crate::triage::parallel::run_all;
use crate::triage::vary::{KeyedRng, jittered, reroll, with_sites_of};
use crate::triage::verify::comparison::Comparison;
use crate::triage::verify::windows::{Edit, Window, stall_at_any_access, stalls_of};
use crate::triage::{TriageError, Unswept, Verdict};
use reprise_plan::{Action, Plan};

/// A site that shows the bug as readily as the old one did is then missed once in 256 times. Most windows
/// have several.
const CATCHES_PER_SITE: usize = 8;
const VARIATIONS_MAX: usize = 16 * ROUND;
/// So many of the variations are used to see which sites run.
const SURVEYED_VARIATIONS: usize = CATCHES_PER_SITE;

impl ExtendedSearch<'_> {
    pub(super) fn sweep_stalls(&mut self) -> Result<(), TriageError> {
        let Comparison { before, after, trials, .. } = self.comparison;
        let (before, original) = (before.expect("there are catches"), &trials[0]);
        let old = &original.before.as_ref().expect("the old build has run the plan").run;
        let stalls = stalls_of(&original.plan, old);
        if stalls.is_empty() {
            return Ok(());
        }
        let effects = stalls.iter().filter_map(|stall| stall.1);
        let catches = trials.iter().filter(|trial| trial.is_catch());
        let plans = catches.take(SURVEYED_VARIATIONS).map(|catch| &catch.plan);
        let edit = Edit::between(before, *after, effects, plans)?;
        self.sweep_windows(stalls.iter().map(|&(index, effect)| (index, edit.window_of(effect))))?;

        let may_be_in_a_script = stalls.iter().any(|stall| edit.may_be_in_a_script(stall.1));
        if may_be_in_a_script && self.seen.verdict == Verdict::Fixed {
            self.sweep_windows(stalls.iter().map(|&(index, _)| (index, Window::Interpreted)))?;
        }
        Ok(())
    }

    /// Each window comes with the place of its stall in the plan.
    fn sweep_windows(
        &mut self,
        windows: impl Iterator<Item = (usize, Window)>,
    ) -> Result<(), TriageError> {
        let Comparison { after, trials, .. } = self.comparison;
        let original = &trials[0];
        let (interpreted, native): (Vec<_>, Vec<_>) =
            windows.partition(|(_, window)| matches!(window, Window::Interpreted));

        let catches = trials.iter().filter(|trial| trial.is_catch()).cycle();
        let variations = catches.zip(NUMBERS_FROM..).take(VARIATIONS_MAX).map(|(catch, number)| {
            let mut plan = reroll(&with_sites_of(&original.plan, catch.plan.clone()), number);
            interpreted.iter().for_each(|(index, _)| stall_at_any_access(&mut plan, *index));
            let rng = &mut KeyedRng::new(plan.luck, number);
            jittered(plan, rng)
        });
        let Some((mut plans, events)) = self.until_caught_often(variations)? else {
            self.give_up(Unswept::SeldomCaught);
            return Ok(());
        };

        let runs_max = (SWEEP_EVENTS_MAX / events.max(1)) as usize;
        let surveyed = plans[..SURVEYED_VARIATIONS].to_vec();
        for (index, window) in native {
            if window.surveys() * surveyed.len() > runs_max {
                self.give_up(Unswept::Sites);
                return Ok(());
            }
            let sites = window.sites_that_run(*after, &surveyed, index, &mut self.seen.cpu)?;
            if sites.len().saturating_mul(plans.len()) > runs_max {
                self.give_up(Unswept::Sites);
                return Ok(());
            } else if sites.is_empty() {
                continue;
            }
            let at_each_site = |plan: &Plan| {
                Vec::from_iter(sites.iter().map(|site| {
                    let mut aimed = plan.clone();
                    aimed.faults[index].action = Action::SiteStall(site.clone());
                    aimed
                }))
            };
            plans = plans.iter().flat_map(at_each_site).collect();
        }
        self.try_all(plans.into_iter())
    }

    /// The first variations, of which enough catch the old build, and the events in such a run.
    fn until_caught_often(
        &mut self,
        mut variations: impl Iterator<Item = Plan>,
    ) -> Result<Option<(Vec<Plan>, u64)>, TriageError> {
        let before = self.comparison.before.expect("there are catches");
        let (mut plans, mut catches, mut events) = (Vec::new(), 0, 0);
        loop {
            let round = Vec::from_iter(variations.by_ref().take(ROUND));
            if round.is_empty() {
                return Ok(None);
            }
            let batch = run_all(before, &round)?;
            self.seen.cpu += batch.cpu;
            for (plan, run) in round.into_iter().zip(batch.runs) {
                let Some(run) = run else { continue };
                events += run.events;
                let old = self.comparison.observe(before.catalog(), run);
                catches += usize::from(old.fails_like_original());
                plans.push(plan);
                if catches == CATCHES_PER_SITE {
                    let events = events / plans.len() as u64;
                    return Ok(Some((plans, events)));
                }
            }
        }
    }

    pub(super) fn give_up(&mut self, unswept: Unswept) {
        (self.seen.verdict, self.seen.unswept) = (Verdict::Inconclusive, Some(unswept));
    }
}
