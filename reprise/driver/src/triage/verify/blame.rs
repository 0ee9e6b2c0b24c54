//! Gives the base its own search, before a change that fails more often is blamed.

use super::duel::{BASE_WEIGHT, Duel, ROUND, STAGE_EVENTS, cost, is_positive, shown_by};
use super::origin::{Change, Doubt};
use crate::runner::Run;
use crate::triage::failed_run::{are_probes_known, probes};
use crate::triage::parallel::run_all;
use crate::triage::vary::reroll;
use crate::triage::{Oracle, TriageError, timeline};
use reprise_plan::{Failure, Plan};
use std::collections::BTreeSet;

/// Fewer failures than this have many probes in common by chance.
const FAILURES_MIN: usize = 8;
/// How often the base's own plans are run on each build.
const LUCKS: u64 = 128;

impl Change<'_> {
    /// What speaks against blame for the failure of a duel that the change has lost.
    pub(super) fn doubt(&self, duel: &Duel<'_>) -> Result<Option<Doubt>, TriageError> {
        let [of_head, of_base] = duel.failures();
        let longer = unshrunk(duel.plan());
        let catch = duel.search(of_base.iter().map(|it| it.0).chain(&longer)).on(self.base)?;
        let runs = [
            Vec::from_iter(of_head.iter().map(|it| it.1)),
            Vec::from_iter(of_base.iter().map(|it| it.1).chain(catch.runs.iter().map(|it| &it.1))),
        ];
        let is_new = runs[1].is_empty()
            || self.take_other_roads(runs)
            || self.is_far_likelier(&catch.runs, &duel.failure)?;
        Ok((!is_new).then_some(Doubt::BaseFailsToo))
    }

    /// Whether each build's failures all reach a probe that the other has too, and never fails by.
    fn take_other_roads(&self, [of_head, of_base]: [Vec<&Run>; 2]) -> bool {
        let has_own = |(build, runs): (&dyn Oracle, &[&Run]),
                       (other, others): (&dyn Oracle, &[&Run])| {
            let mut own =
                BTreeSet::from_iter(other.catalog().probes.iter().map(|it| it.name.clone()));
            runs.iter().for_each(|it| own = &own & &probes(build.catalog(), it));
            others.iter().for_each(|it| own = &own - &probes(other.catalog(), it));
            runs.len() >= FAILURES_MIN
                && others.iter().all(|it| are_probes_known(it))
                && !own.is_empty()
        };
        let [head, base] = [(self.head, &of_head[..]), (self.base, &of_base[..])];
        has_own(head, base) && has_own(base, head)
    }

    /// Whether the change fails far more often even under the plans that were `chosen` on the base.
    fn is_far_likelier(
        &self,
        chosen: &[(Plan, Run)],
        failure: &Failure,
    ) -> Result<bool, TriageError> {
        let plans = chosen.iter().rev().cycle().zip(0..LUCKS).map(|(it, luck)| reroll(&it.0, luck));
        let (mut differences, mut events) = (Vec::new(), 0);
        for round in Vec::from_iter(plans).chunks(ROUND) {
            let (head, base) = (run_all(self.head, round)?.runs, run_all(self.base, round)?.runs);
            for (head, base) in head.into_iter().zip(base).filter_map(|(head, base)| head.zip(base))
            {
                let [on_head, on_base] = shown_by(failure, &head, &base).map(i64::from);
                differences.push(on_head - BASE_WEIGHT * on_base);
                events += cost(&head) + cost(&base);
            }
            if events >= 4 * STAGE_EVENTS || differences.iter().sum::<i64>() < 0 {
                break;
            }
        }
        // A short sample may lack the base's failures by luck, so it is granted two.
        Ok(is_positive(differences.into_iter().chain([-BASE_WEIGHT; 2])))
    }
}

/// Shrinking has cut each fault and each wait to what the change just needs. The base may need more.
fn unshrunk(plan: &Plan) -> Vec<Plan> {
    let both = |factor| {
        let [mut slower, mut longer] = [plan.clone(), plan.clone()];
        timeline::scale(&mut slower, 1_000 * factor);
        for fault in &mut longer.faults {
            fault.lasts = fault.lasts * factor;
            longer.calm_at = longer.calm_at.max(fault.at + fault.lasts).min(slower.calm_at);
        }
        [slower, longer]
    };
    [2, 4].into_iter().flat_map(both).collect()
}
