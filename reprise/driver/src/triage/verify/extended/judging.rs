//! Tells whether a failure of the new build is the bug in question, an old bug or the edit's doing.
//!
//! The search may reach any bug. So a failure is set aside if it differs from the bug in question and the
//! old build has it too. Every other failure keeps the verdict from being fixed.

use super::{ExtendedSearch, ROUND, is_nondeterminism};
use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::failed_run::probes;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::verify::comparison::{Comparison, Observed};
use crate::triage::{
    Difference, FailureType, OtherBug, Source, TriageError, Verdict, analyse, shrink,
};
use reprise_plan::{Failure, FailureKind, Plan, Seed};
use std::collections::BTreeSet;

/// A failure is new if so many plans show it that the old build passes.
const NEW_FAILURES_MIN: usize = 8;

impl ExtendedSearch<'_> {
    pub(super) fn judge(
        &mut self,
        source: Source,
        plan: Plan,
        run: Run,
    ) -> Result<(), TriageError> {
        if run.failure.is_none() || self.seen.verdict == Verdict::NotFixed {
            return Ok(());
        }
        let new = self.observe(run);
        if !new.same_property || self.lacked_feature(&new).is_some() {
            self.judge_other(source, plan, new)
        } else if self.take_shrink() {
            self.shrink_and_judge(source, plan, new)
        } else {
            self.hold_against(Verdict::Inconclusive, source, plan, new.run);
            Ok(())
        }
    }

    /// A long run hits nearly every probe, so only a shrunk plan shows which bug it is.
    fn shrink_and_judge(
        &mut self,
        source: Source,
        plan: Plan,
        new: Observed,
    ) -> Result<(), TriageError> {
        let (plan, new) = match shrink(self.comparison.after, &plan) {
            Err(TriageError::Passes | TriageError::Nondeterministic) => (plan, new),
            shrunk => {
                let shrunk = shrunk?;
                let run = self.comparison.after.run(&shrunk.plan)?;
                self.seen.cpu += shrunk.cpu + run.cpu;
                if run.failure.is_some() { (shrunk.plan, self.observe(run)) } else { (plan, new) }
            }
        };
        if self.lacked_feature(&new).is_some() {
            return self.judge_other(source, plan, new);
        }
        let has_other_needs =
            source != Source::Stretched && self.has_other_needs(&plan, &new.run)?;
        // A seed that shares no more than the symptom, or has other needs, could be any bug.
        let is_probe = |feature: &Difference| matches!(feature, Difference::Probe(_));
        let shares_probes = self.required.iter().any(is_probe)
            && !self.required.iter().any(|feature| new.missing.contains(feature));
        let is_same_bug = (source != Source::Seed || shares_probes) && !has_other_needs;
        let verdict = if is_same_bug { Verdict::NotFixed } else { Verdict::Inconclusive };
        self.hold_against(verdict, source, plan, new.run);
        Ok(())
    }

    /// A failure that is not the bug in question may still be the edit's doing.
    fn judge_other(
        &mut self,
        source: Source,
        plan: Plan,
        new: Observed,
    ) -> Result<(), TriageError> {
        let failure = new.run.failure.as_ref().expect("only failures are judged");
        let (difference, mut is_new) = (self.lacked_feature(&new), false);
        if !self.is_old(failure, &difference) {
            self.run_on_old(std::slice::from_ref(&plan), failure)?;
        }
        if !self.is_old(failure, &difference) && self.take_shrink() {
            is_new = self.passes_only_on_old(&plan, failure)? >= NEW_FAILURES_MIN;
        }
        if self.is_old(failure, &difference) {
            let first = OtherBug { runs: 0, plan, difference };
            self.seen.others.entry(FailureType::of(failure)).or_insert(first).runs += 1;
        } else if is_new && failure.kind != FailureKind::Unsupported {
            self.hold_against(Verdict::NotFixed, Source::NewFailure, plan, new.run);
        } else {
            let source = if new.same_property { source } else { Source::NewFailure };
            self.hold_against(Verdict::Inconclusive, source, plan, new.run);
        }
        Ok(())
    }

    /// Counts the variations of a plan that show its failure on the new build, and pass on the old.
    /// The plan alone says little, since the two builds have different luck.
    fn passes_only_on_old(&mut self, plan: &Plan, failure: &Failure) -> Result<usize, TriageError> {
        let after = self.comparison.after;
        let (plans, new) = if is_nondeterminism(failure) {
            // It cannot be shrunk, so the whole plan is run with other luck.
            let luck = |number| Seed(plan.luck.0.wrapping_add(number));
            let plans = (0..ROUND as u64).map(|number| Plan { luck: luck(number), ..plan.clone() });
            let plans: Vec<_> = plans.collect();
            let new = run_all(&Checking(after), &plans)?;
            (plans, new)
        } else {
            let shrunk = match analyse(after, plan) {
                Err(TriageError::Passes | TriageError::Nondeterministic) => return Ok(0),
                shrunk => shrunk?,
            };
            let mut plans = vec![shrunk.plan];
            plans.extend(shrunk.variations.plans(after.catalog()));
            let new = run_all(after, &plans)?;
            (plans, new)
        };
        let old = self.run_on_old(&plans, failure)?;
        self.seen.cpu += new.cpu;
        let pairs =
            old.iter().zip(&new.runs).filter_map(|(old, new)| old.as_ref().zip(new.as_ref()));
        // A mismatch's symptom is a diagnosis, which can differ from run to run.
        let recurs = |new: &Option<Failure>| match is_nondeterminism(failure) {
            true => new.as_ref().is_some_and(is_nondeterminism),
            false => shows(failure, new),
        };
        Ok(pairs.filter(|(old, new)| old.failure.is_none() && recurs(&new.failure)).count())
    }

    /// If only a probe tells a failure from the bug in question, the old build's must lack that
    /// probe too. Otherwise the bug itself would pass for it.
    fn is_old(&self, failure: &Failure, difference: &Option<Difference>) -> bool {
        let probe = difference.as_ref().filter(|it| matches!(it, Difference::Probe(_)));
        self.old_failures.iter().any(|(old, missing)| {
            Difference::between(old, failure).is_none()
                && probe.is_none_or(|it| missing.contains(it))
        })
    }

    fn take_shrink(&mut self) -> bool {
        self.shrinks_left.checked_sub(1).map(|left| self.shrinks_left = left).is_some()
    }

    fn lacked_feature(&self, new: &Observed) -> Option<Difference> {
        let can_tell = self.is_proven && new.same_property;
        new.missing.iter().find(|feature| can_tell && self.required.contains(feature)).cloned()
    }

    /// Whether a shrunk failure has a kind of fault that the original lacks, or its faults lead to
    /// a probe that no catch hit.
    fn has_other_needs(&mut self, plan: &Plan, run: &Run) -> Result<bool, TriageError> {
        let Comparison { before, after, trials, .. } = self.comparison;
        let Some(before) = before.filter(|_| self.is_proven) else { return Ok(false) };
        let faultless = after.run(&Plan { faults: Vec::new(), ..plan.clone() })?;
        self.seen.cpu += faultless.cpu;
        let catches = self.comparison.old_failures().filter(|old| old.fails_like_original());
        let mut known = probes(after.catalog(), &faultless);
        known.extend(catches.flat_map(|catch| probes(before.catalog(), &catch.run)));
        let kinds =
            |plan: &Plan| BTreeSet::from_iter(plan.faults.iter().map(|it| it.action.kind()));
        Ok(!probes(after.catalog(), run).is_subset(&known)
            || !kinds(plan).is_subset(&kinds(&trials[0].plan)))
    }
}
