//! The comparison of the failures that a plan does not report (`--properties`, `--ignore`).
//!
//! A build that serves nobody breaks no safety property, and a run that ends at an ignored
//! assertion never reaches the bug. So variations also run with everything reported except the bug
//! in question, and a failure that the edit has made common counts against the fix.

use super::comparison::{Comparison, has_become_common};
use super::{Counterexample, Source, VARIATIONS_MIN, Verdict, Verification};
use crate::runner::Run;
use crate::triage::{FailureType, Pair, TriageError};
use reprise_plan::{IgnoredSymptom, Plan, Reporting};

pub(super) fn compare(
    comparison: &Comparison<'_>,
    seen: &mut Verification,
) -> Result<(), TriageError> {
    let Comparison { before, after, trials, original, .. } = comparison;
    let Some((before, original)) = before.zip(original.as_ref()) else { return Ok(()) };
    if trials[0].plan.report == Reporting::default() {
        return Ok(());
    }
    // The old build must get past the bug, to show what else it would have failed.
    let (property, symptom) = (original.property.clone(), original.symptom.clone());
    let report =
        Reporting { ignore: vec![IgnoredSymptom { property, symptom }], ..Reporting::default() };
    let widen = |plan: &Plan| Plan { report: report.clone(), ..plan.clone() };
    let plans = trials.iter().take(VARIATIONS_MIN).map(|it| widen(&it.plan));
    let compared = crate::triage::compare(before, *after, plans, u64::MAX)?;
    seen.cpu += compared.cpu;

    let counts_of = |failure| {
        let wanted = Some(FailureType::of(failure));
        compared.counts(|run: &Run| run.failure.as_ref().map(FailureType::of) == wanted)
    };
    // No run gets past a crash, so what follows it in the new build may have been there all along.
    let is_comparable = counts_of(original).before() == 0;
    for Pair { plan, after: run, .. } in &compared.pairs {
        let Some(failure) = run.as_ref().and_then(|run| run.failure.as_ref()) else { continue };
        let counts = counts_of(failure);
        if has_become_common(counts.before(), counts.after()) {
            let (plan, failure) = (plan.clone(), failure.clone());
            let is_new = counts.before() == 0 && is_comparable;
            seen.verdict = if is_new { Verdict::NotFixed } else { Verdict::Inconclusive };
            seen.counterexample =
                Some(Counterexample { plan, failure, source: Source::Unreported });
            if seen.verdict == Verdict::NotFixed {
                break;
            }
        }
    }
    Ok(())
}
