//! Takes a recorded failure to its end, when another bug now stops it earlier.
//!
//! Neither a probe nor a wording excuses a recorded failure. The catches all descend from one plan, so
//! they share the probes and the words of one way to the bug, which may have others.

use super::ExtendedSearch;
use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::parallel::run_all;
use crate::triage::verify::comparison::Comparison;
use crate::triage::{Difference, FailureType, Source, TriageError, Verdict};
use reprise_plan::{Failure, FailureKind, Fault, IgnoredSymptom, Plan, Span};
use std::cmp::Reverse;

/// How many other violations a recorded failure is run past, to see whether it still has the bug.
const OTHERS_IGNORED_MAX: usize = 3;

impl ExtendedSearch<'_> {
    /// Another bug may now end a recorded failure's run, and so hide a bug that was only delayed. A
    /// violation is ignored, and anything else avoided by leaving out faults. A run that cannot be
    /// taken to its end proves nothing.
    pub(super) fn look_past(&mut self, mut plan: Plan, mut run: Run) -> Result<(), TriageError> {
        let Comparison { after, original: Some(original), .. } = self.comparison else {
            return Ok(());
        };
        let has_symptom = |it: &Failure| FailureType::of(original).covers(&FailureType::of(it));
        let (recorded, mut due, mut ignored) = (plan.clone(), None, 0);
        while self.seen.verdict == Verdict::Fixed
            && let Some(other) = obstacle(&run)
        {
            if run.failure.as_ref().is_some_and(has_symptom) {
                self.still_failing.get_or_insert_with(|| (plan.clone(), run.clone()));
            }
            // It hides nothing if it is what ended the run on the old build.
            if has_symptom(&other) {
                let old = self.run_on_old(std::slice::from_ref(&recorded), original)?.remove(0);
                let Some(old @ Run { failure: Some(failure), .. }) = &old else { break };
                // In the same words, it may yet have been the bug in question there.
                if Difference::between(failure, &other).is_none()
                    && (run.simulated == old.simulated
                        || Difference::between(original, &other).is_some())
                {
                    break;
                }
            }
            let Failure { kind, property, symptom, .. } = other.clone();
            let is_ignorable = kind == FailureKind::Violation
                && run.failure.is_some()
                && !has_symptom(&other)
                && ignored < OTHERS_IGNORED_MAX;
            let plans = if is_ignorable {
                ignored += 1;
                let (mut plan, property, symptom) =
                    (plan.clone(), property.clone(), symptom.clone());
                plan.report.ignore.push(IgnoredSymptom { property, symptom });
                vec![plan]
            } else {
                if due.is_none() {
                    let old = self.run_on_old(std::slice::from_ref(&recorded), original)?.remove(0);
                    let old = old.filter(|it| it.failure.as_ref().is_some_and(has_symptom));
                    due = old.map(|it| it.simulated);
                }
                due.map_or(Vec::new(), |due| without_faults_between(&plan, due, run.simulated))
            };
            let batch = run_all(*after, &plans)?;
            self.seen.cpu += batch.cpu;
            let runs = plans.into_iter().zip(batch.runs).filter_map(|(it, run)| Some((it, run?)));
            // Of those that are equally good, the first has the most faults.
            let best = runs.min_by_key(|(_, run)| {
                let end = obstacle(run).map(|_| Reverse(run.simulated));
                (
                    run.failure
                        .as_ref()
                        .is_none_or(|it| Difference::between(original, it).is_some()),
                    end,
                )
            });
            let Some(best) = best else {
                plan.report.stop_ignoring(&property, &symptom);
                let run = Run { failure: Some(other), ..run };
                self.hold_against(Verdict::Inconclusive, Source::CutShort, plan, run);
                break;
            };
            (plan, run) = best;
            if shows(original, &run.failure) {
                self.judge(Source::Seed, plan.clone(), run.clone())?;
            }
        }
        Ok(())
    }
}

/// What ended a run. A failed assertion does so even if it is ignored.
fn obstacle(run: &Run) -> Option<Failure> {
    let cut_short = run.outcome.as_ref().filter(|outcome| outcome.cut_short);
    run.failure.clone().or_else(|| Some(cut_short?.ignored.clone()?.into()))
}

/// The plan without each fault that began after the bug was `due` and by the run's `end`, and
/// lastly without all of them. A delayed bug may need any of them, so few should be left out.
fn without_faults_between(plan: &Plan, due: Span, end: Span) -> Vec<Plan> {
    let is_between = |fault: &Fault| due < fault.at && fault.at <= end;
    let mut plans = Vec::new();
    for (index, _) in plan.faults.iter().enumerate().filter(|(_, fault)| is_between(fault)) {
        let mut plan = plan.clone();
        plan.faults.remove(index);
        plans.push(plan);
    }
    if plans.len() > 1 {
        let mut plan = plan.clone();
        plan.faults.retain(|fault| !is_between(fault));
        plans.push(plan);
    }
    plans
}
