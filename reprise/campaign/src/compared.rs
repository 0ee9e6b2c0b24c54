//! What a comparison with a base has concluded. Grouping cannot work that out again, so it is carried
//! over whenever a campaign's findings are replaced: in a copy, and on a farm.

use crate::{Finding, Goal};
use reprise_driver::triage::FindingId;
use reprise_plan::Seed;

const PASSES_ON_BASE: &str = "its plan passes on the base";

/// Puts those of the `compared` findings that have an origin in a list of their campaign's findings.
pub fn keep_comparisons(compared: &[Finding], findings: &mut Vec<(Finding, Vec<Seed>)>) {
    for compared in compared.iter().filter(|it| it.attribution.is_some()) {
        match findings.iter_mut().find(|(it, _)| it.id == compared.id) {
            Some((listed, _)) if listed.failure_type == compared.failure_type => {
                *listed = Finding { seeds: listed.seeds, ..compared.clone() };
            }
            None if !compared.told_apart_from().is_empty() => {
                list_apart(compared.clone(), findings)
            }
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
    /// Whether its failures may be compared with another build's: its base, or an ignored finding's first.
    pub fn may_be_compared(&self) -> bool {
        self.base.is_some() || self.ignore.iter().any(|it| self.declaration(&it.id).is_none())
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
