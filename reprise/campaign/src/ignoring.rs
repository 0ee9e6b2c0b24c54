//! `--ignore` leaves out a bug, and not its symptom. So each failure that has an ignored finding's
//! symptom is examined where it happens, on this machine or on a farm's worker.
//!
//! One that shows another bug is *set apart*: it is recorded with a mark on its symptom. From there on
//! it is a failure like any other, and its finding has the plain symptom again.

use crate::guided::failure_id;
use crate::{Batch, Finding, Goal, Recheck, Totals};
use reprise_driver::runner::{Input, Run, RunError, Runner};
use reprise_driver::triage::{FailureType, FindingId, KnownBug, Likeness, Witness};
use reprise_plan::{Catalog, Failure, FailureKind, Plan, Seed};
use std::collections::BTreeSet;

const MARK: &str = ", of another bug than the ignored one";

/// The failure type under which such failures are recorded if they are set apart.
pub(crate) fn marked(failure_type: &FailureType) -> FailureType {
    FailureType { symptom: format!("{}{MARK}", failure_type.symptom), ..failure_type.clone() }
}

/// Gives a failure its plain symptom again. If it was set apart, this returns the reason.
pub(crate) fn unmark(failure: &mut Failure) -> Option<String> {
    failure.symptom = failure.symptom.strip_suffix(MARK)?.into();
    Some(failure.evidence.first().cloned().unwrap_or_default())
}

/// The failure type that a replay of this failure has.
pub fn plain_type(failure: &Failure) -> FailureType {
    let symptom = failure.symptom.strip_suffix(MARK).unwrap_or(&failure.symptom).into();
    FailureType { symptom, ..FailureType::of(failure) }
}

/// A plan's failures that have the symptoms of ignored findings.
#[derive(Default)]
pub(crate) struct Examined {
    /// Those that show other bugs.
    pub set_apart: Vec<Witness>,
    /// The rest.
    pub left_out: Vec<Witness>,
}

impl Goal {
    /// The results of a reference seed that [`Goal::check`] has run.
    pub fn results_of(
        &self,
        runner: &mut Runner,
        catalog: &Catalog,
        seed: Seed,
        mut run: Run,
    ) -> Result<Batch, RunError> {
        let (mut batch, first) = (Batch::default(), run.failure.as_ref().map(FailureType::of));
        let later = run.outcome.as_ref().map_or(Vec::new(), |it| it.also_ignored.clone());
        let is_shown = |it: &FailureType| {
            first.as_ref() == Some(it)
                || later.iter().any(|own| own.property == it.property && own.symptom == it.symptom)
        };
        let is_ignored =
            |run: &Run| run.failure.iter().any(|it| self.ignores(&FailureType::of(it)));
        if is_ignored(&run) && !self.ignore.is_empty() {
            let plan = self.plan(runner, seed)?;
            let totals = &mut batch.tally.totals;
            for other in self.examine(runner, catalog, &plan, is_shown, totals)?.set_apart {
                if other.plan.faults == plan.faults && is_ignored(&run) {
                    run.failure = other.run.failure;
                } else {
                    let id = failure_id(&other.plan);
                    batch.add_guided_failure(catalog, id, other.plan, other.run);
                }
            }
        }
        batch.add(catalog, seed, run);
        Ok(batch)
    }

    /// Counts a run that only confirms or examines a failure. A change's budget is not spent on that, or
    /// its base's bugs would leave it little search.
    pub(crate) fn charge_for_failure(&self, run: &Run, totals: &mut Totals) {
        totals.cpu += run.cpu;
        totals.recheck_cpu += run.cpu * u32::from(self.base.is_some());
    }

    /// Whether a plan's failure with this symptom is put down to one of the `chosen` ignored findings.
    pub fn is_put_down_to(
        &self,
        chosen: impl Fn(&FindingId) -> bool,
        (runner, catalog): (&mut Runner, &Catalog),
        (plan, failure_type): (&Plan, &FailureType),
    ) -> Result<bool, RunError> {
        let mut goal = self.clone();
        goal.ignore.retain(|it| chosen(&it.id));
        let examined =
            goal.examine(runner, catalog, plan, |it| it == failure_type, &mut Totals::default())?;
        Ok(!examined.left_out.is_empty())
    }

    /// Whether it ignores, not this finding, but a bug that only a base could tell from it.
    pub(crate) fn ignores_older_twin_of(&self, finding: &Finding) -> bool {
        // An earlier version's record does not say how much of it the old bug alone would fail.
        let can_tell = finding.variations.failed_on_base.is_some()
            || finding.attribution.is_none_or(|it| it.failed_on_base == 0);
        can_tell
            && !finding.told_apart_from().is_empty()
            && self.ignore.iter().any(|it| finding.failure_type.covers(&it.failure_type))
            && self.ignore.iter().all(|it| it.id != finding.id)
    }

    /// Sets a recheck's failures apart if it has found such a twin. Only a later declaration, or its own
    /// name, excuses that bug.
    pub(crate) fn keep_apart(
        &self,
        runner: &mut Runner,
        catalog: &Catalog,
        finding: &Finding,
        mut recheck: Recheck,
    ) -> Result<Recheck, RunError> {
        let others = finding.told_apart_from();
        let Some(failure_type) = recheck.reproduced_as.clone() else { return Ok(recheck) };
        if !self.ignores_older_twin_of(finding)
            || !self.ignores(&failure_type)
            || self.profile_ignores(&failure_type)
        {
            return Ok(recheck);
        }
        let mut remaining = recheck.remaining.iter_mut();
        if let Some(own) = remaining.find(|it| FailureType::of(&it.failure) == failure_type)
            && !self.is_put_down_to(
                |id| !others.contains(id),
                (runner, catalog),
                (&own.plan, &failure_type),
            )?
        {
            own.failure.evidence.insert(0, Finding::unlike_on_base(&others));
            own.failure.symptom += MARK;
            recheck.reproduced_as = Some(marked(&failure_type));
        }
        Ok(recheck)
    }

    /// Examines a plan for each ignored finding's symptom that it `may_show`. The cost, and the
    /// count of the failures that are left out, go in `totals`.
    pub(crate) fn examine(
        &self,
        runner: &mut Runner,
        catalog: &Catalog,
        plan: &Plan,
        may_show: impl Fn(&FailureType) -> bool,
        totals: &mut Totals,
    ) -> Result<Examined, RunError> {
        let failure_types = BTreeSet::from_iter(self.ignore.iter().map(|it| &it.failure_type));
        let mut examined = Examined::default();
        for failure_type in
            failure_types.into_iter().filter(|it| may_show(it) && !self.profile_ignores(it))
        {
            let ignored = self.ignore.iter().filter(|it| it.failure_type == *failure_type);
            let known = Vec::from_iter(ignored.clone().map(|it| match self.declaration(&it.id) {
                Some(_) => it.bug.clone().into_declared(),
                None => it.bug.clone(),
            }));
            let known = Vec::from_iter(&known);
            if failure_type.kind != FailureKind::Violation && known.contains(&&KnownBug::default())
            {
                totals.ignored_undecided += 1;
                continue;
            }
            let run = |plan: &Plan| {
                runner.run(&Input::Plan(plan)).inspect(|run| self.charge_for_failure(run, totals))
            };
            let likeness = KnownBug::examine(&known, (plan, failure_type), catalog, run)?;
            totals.ignored_alike += u64::from(matches!(likeness, Likeness::Same(_)));
            totals.ignored_undecided += u64::from(matches!(likeness, Likeness::Undecided(_)));
            let (mut other, difference) = match likeness {
                Likeness::Other(other, difference) => (*other, difference),
                Likeness::Same(alike) | Likeness::Undecided(alike) => {
                    examined.left_out.push(*alike);
                    continue;
                }
                Likeness::NotShown => continue,
            };
            // It is to be a finding's example, so it gets its second run as any other does.
            let checked = runner.check(&Input::Plan(&other.plan))?;
            self.charge_for_failure(&checked, totals);
            if checked.failure.is_some() {
                other.run = checked;
            }
            let failure = other.run.failure.as_mut().expect("it failed");
            if FailureType::of(failure) == *failure_type {
                let names = Vec::from_iter(ignored.map(|it| it.id.to_string())).join(" and ");
                failure.evidence.insert(0, format!("unlike {names}, {difference}"));
                failure.symptom += MARK;
            }
            examined.set_apart.push(other);
        }
        Ok(examined)
    }
}
