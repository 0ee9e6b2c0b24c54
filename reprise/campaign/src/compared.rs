//! What a comparison with a base has concluded. Grouping cannot work that out again, so it is carried
//! over whenever a campaign's findings are replaced: in a copy, and on a farm.

use crate::{Finding, Goal};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::{Plan, Seed};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const PASSES_ON_BASE: &str = "its plan passes on the base";

/// All that a comparison needs besides its campaign's failures and the two builds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GateTerms {
    /// The base's common violations. The search goes past them, but each failure still needs a receipt.
    pub symptoms: Vec<FailureType>,
    /// The base's properties and assertions that the change lacks or has altered, and has not named as removed.
    pub lost_checks: Vec<String>,
    /// The CPU time for searching and comparing together.
    pub total_budget: Option<Duration>,
    /// Whether the comparison ends at the first failure that counts.
    pub stops_at_first: bool,
}

impl GateTerms {
    pub(crate) fn is_default(&self) -> bool {
        *self == GateTerms::default()
    }
}

/// Puts those of the `compared` findings that have an origin in a list of their campaign's findings.
pub fn keep_comparisons(compared: &[Finding], findings: &mut Vec<(Finding, Vec<Seed>)>) {
    for compared in compared.iter().filter(|it| it.attribution.is_some()) {
        let has_own_symptom =
            findings.iter().all(|(it, _)| it.failure_type != compared.failure_type);
        // The comparison may have given it the name that it has on the base.
        let named = findings.iter().position(|(listed, _)| listed.id == compared.id);
        let place =
            named.or(findings.iter().position(|(listed, _)| compared.is_called(&listed.id)));
        match place.map(|place| &mut findings[place]) {
            Some((listed, _)) if listed.failure_type == compared.failure_type => {
                *listed = Finding { seeds: listed.seeds, ..compared.clone() };
            }
            None if !compared.told_apart_from().is_empty() => {
                list_apart(compared.clone(), findings)
            }
            // It came second in its runs, or only a recheck had it.
            None if has_own_symptom => findings.push((compared.clone(), Vec::new())),
            _ => {}
        }
    }
    findings.sort_by_key(|(it, _)| !it.counts());
}

/// Lists a finding whose example was among the failures of another.
fn list_apart(new: Finding, findings: &mut Vec<(Finding, Vec<Seed>)>) {
    let mut own = Vec::new();
    for (finding, seeds) in findings.iter_mut() {
        own.extend(seeds.extract_if(.., |it| *it == new.example_seed));
        finding.seeds = seeds.len() as u64;
    }
    findings.insert(0, (Finding { seeds: own.len() as u64, sample: own.clone(), ..new }, own));
}

impl Goal {
    /// Makes it a gate against this base. Any failure may turn out to be inherited, so none ends the search,
    /// and only the comparison knows which to shrink.
    pub fn compare_with(&mut self, base: BuildId, terms: GateTerms) {
        self.base = Some(base);
        self.gate = terms;
        self.first = false;
        self.shrink = false;
        if !self.gate.symptoms.is_empty() {
            self.tell_runs_what_to_ignore();
        }
    }

    /// The plan, made to end at each violation that needs a receipt. `None` if its runs go past none.
    pub fn ending_at_first_violation(&self, mut plan: Plan) -> Option<Plan> {
        let mut passed = self.passed_symptoms();
        passed.retain(|symptom| symptom.kind.is_bug() && !self.profile_ignores(symptom));
        for FailureType { property, symptom, .. } in &passed {
            plan.report.stop_ignoring(property, symptom);
        }
        (!passed.is_empty()).then_some(plan)
    }

    /// Whether it can pass only once its failures have been compared with another build's: its base, or an
    /// ignored finding's first.
    pub fn is_due_a_comparison(&self) -> bool {
        self.base.is_some() || self.ignore.iter().any(|ignored| ignored.first_build.is_some())
    }

    /// Whether a comparison may add to its findings. One that a base has told from an ignored bug is compared
    /// again even if none is due.
    pub fn may_be_compared(&self) -> bool {
        self.base.is_some() || !self.ignore.is_empty()
    }
}

impl Finding {
    /// The [`Finding::set_apart`] of a bug that only the base could tell from these.
    pub fn unlike_on_base(others: &[FindingId]) -> String {
        let names = Vec::from_iter(others.iter().map(|id| &*id.0)).join(" and ");
        format!("unlike {names}, {PASSES_ON_BASE}")
    }

    /// The findings that it looks just like, but that a base has shown to be other bugs.
    pub fn told_apart_from(&self) -> Vec<FindingId> {
        let reason = self.set_apart.as_deref().and_then(|it| it.strip_suffix(PASSES_ON_BASE));
        reason.unwrap_or_default().split([' ', ',']).filter_map(|word| word.parse().ok()).collect()
    }
}
