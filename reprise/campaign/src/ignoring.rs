//! `--ignore` leaves out a bug, and not its symptom. So each failure that has an ignored finding's
//! symptom is examined where it happens, on this machine or on a farm's worker.
//!
//! In a gate none is examined here, since the comparison with the base looks at them all.
//!
//! One that has no receipt, since it differs from the bug, is *set apart*: it is recorded with a mark on its symptom. From there on
//! it is a failure like any other, and its finding has the plain symptom again.

use crate::guided::failure_id;
use crate::{Batch, Finding, Goal, IgnoredFinding, Recheck, Totals};
use reprise_driver::runner::{Input, Run, RunError, Runner};
use reprise_driver::triage::{FailureType, KnownBug, Likeness, Witness};
use reprise_plan::{Catalog, Failure, FailureKind, Plan, Seed};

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
        if is_ignored(&run) && !self.ignore.is_empty() && self.base.is_none() {
            let plan = self.plan(runner, seed)?;
            let totals = &mut batch.tally.totals;
            for other in self.examine(runner, catalog, &plan, is_shown, totals)?.set_apart {
                let is_own = other.plan.faults == plan.faults
                    && other.plan.forbidden_faults == plan.forbidden_faults;
                if is_own && is_ignored(&run) {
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

    fn run_for_failure(
        &self,
        runner: &mut Runner,
        plan: &Plan,
        totals: &mut Totals,
    ) -> Result<Run, RunError> {
        runner.run(&Input::Plan(plan)).inspect(|run| self.charge_for_failure(run, totals))
    }

    /// The bugs of those ignored findings that the runner's build has.
    fn bugs_of<'a>(
        &self,
        ignored: impl Iterator<Item = &'a IgnoredFinding>,
        runner: &Runner,
        totals: &mut Totals,
    ) -> Result<Vec<KnownBug>, RunError> {
        ignored.filter_map(|one| self.bug_of(one, runner.build(), totals).transpose()).collect()
    }

    /// Whether it goes past, not this finding, but an older bug that only a base could tell from it.
    pub(crate) fn ignores_older_twin_of(&self, finding: &Finding) -> bool {
        !finding.told_apart_from().is_empty()
            && self.passed_symptoms().into_iter().any(|passed| finding.failure_type.covers(passed))
            && self.ignore.iter().all(|ignored| ignored.id != finding.id)
    }

    /// Sets a recheck's failures apart if it has found such a twin. Only a later declaration, or its own
    /// name, excuses that bug, until a new comparison shows that only the old one is left.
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
        let Some(own) = remaining.find(|it| FailureType::of(&it.failure) == failure_type) else {
            return Ok(recheck);
        };
        let later = self.ignore.iter().filter(|ignored| !others.contains(&ignored.id));
        let later = later.filter(|ignored| ignored.matches(&failure_type));
        let later = self.bugs_of(later, runner, &mut Totals::default())?;
        let later = Vec::from_iter(&later);
        let mut run = |plan: &Plan| runner.run(&Input::Plan(plan));
        let mut is_excused = false;
        if !later.is_empty()
            && let Some(witness) = Witness::find(&own.plan, &failure_type, &mut run)?
        {
            is_excused =
                matches!(KnownBug::examine(&later, &witness, catalog, run)?, Likeness::Excused(_));
        }
        if !is_excused {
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
        let mut examined = Examined::default();
        let failure_types = self.passed_symptoms().into_iter();
        for failure_type in failure_types.filter(|it| may_show(it) && !self.profile_ignores(it)) {
            let ignored = self.ignore.iter().filter(|it| it.failure_type == *failure_type);
            let is_plain = ignored.clone().any(|ignored| ignored.bug == KnownBug::default());
            // Such a failure may take seconds to repeat, and no run could add to its symptom.
            if failure_type.kind != FailureKind::Violation && is_plain {
                match KnownBug::default().is_only_words(failure_type) {
                    true => totals.ignored_undecided += 1,
                    false => totals.ignored_alike += 1,
                }
                continue;
            }
            let mut run = |plan: &Plan| self.run_for_failure(runner, plan, totals);
            let Some(witness) = Witness::find(plan, failure_type, &mut run)? else { continue };
            if self.base.is_some() {
                examined.left_out.push(witness);
                continue;
            }
            let known = self.bugs_of(ignored.clone(), runner, totals)?;
            let run = |plan: &Plan| self.run_for_failure(runner, plan, totals);
            let likeness = match known.is_empty() {
                true => {
                    Likeness::Other(Box::new(witness.clone()), "it still fails this build".into())
                }
                false => KnownBug::examine(&Vec::from_iter(&known), &witness, catalog, run)?,
            };
            totals.ignored_alike += u64::from(matches!(likeness, Likeness::Excused(_)));
            totals.ignored_undecided += u64::from(matches!(likeness, Likeness::Undecided));
            let Likeness::Other(other, difference) = likeness else {
                examined.left_out.push(witness);
                continue;
            };
            let mut other = *other;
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
