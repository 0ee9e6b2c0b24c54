//! The comparison of the failures that a plan does not report (`--properties`, `--ignore`).
//!
//! A build that serves nobody breaks no safety property, and a run that ends at an ignored
//! assertion never reaches the bug. So variations also run with everything reported except the bug
//! in question, and a failure that the edit has made common counts against the fix.

use super::comparison::{Comparison, has_become_common};
use super::{Counterexample, Source, VARIATIONS_MIN, Verdict, Verification};
use crate::triage::parallel::{Batch, run_all};
use crate::triage::{FailureType, TriageError};
use reprise_plan::{IgnoredSymptom, Plan, Reporting};
use std::collections::BTreeMap;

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
    let plans: Vec<_> = trials.iter().take(VARIATIONS_MIN).map(|it| widen(&it.plan)).collect();
    let (old, new) = (run_all(before, &plans)?, run_all(*after, &plans)?);
    seen.cpu += old.cpu + new.cpu;

    let (old_counts, new_counts) = (count(&old), count(&new));
    // No run gets past a crash, so what follows it in the new build may have been there all along.
    let is_comparable = !old_counts.contains_key(&FailureType::of(original));
    for (plan, run) in plans.into_iter().zip(new.runs) {
        let Some(failure) = run.and_then(|run| run.failure) else { continue };
        let failure_type = FailureType::of(&failure);
        let old_count = old_counts.get(&failure_type).copied().unwrap_or(0);
        if has_become_common(old_count, new_counts[&failure_type]) {
            let is_new = old_count == 0 && is_comparable;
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

pub(super) fn count(batch: &Batch) -> BTreeMap<FailureType, usize> {
    let mut counts = BTreeMap::new();
    for failure in batch.runs.iter().flatten().filter_map(|run| run.failure.as_ref()) {
        *counts.entry(FailureType::of(failure)).or_default() += 1;
    }
    counts
}
