//! Why a finding does not count. A campaign passes only if each of its findings has an [`Excuse`], and
//! the exit status, the reports and a farm's lists all go by that.

use crate::{Finding, Goal, IgnoredFinding, Profile};
use reprise_driver::triage::{BugOrigin, FailureType};
use reprise_plan::{IgnoredSymptom, Reporting};
use std::collections::BTreeSet;

/// Why a finding does not keep its campaign from passing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// The campaign's base has its bug too.
    Inherited,
    /// A declaration, `--ignore` or the profile names it.
    Ignored,
}

impl Excuse {
    /// Its name in reports.
    pub fn name(self) -> &'static str {
        match self {
            Excuse::Inherited => "inherited",
            Excuse::Ignored => "ignored",
        }
    }
}

impl Finding {
    /// Why it does not count, if it does not. What a comparison with the base has shown comes first.
    pub fn excuse(&self) -> Option<Excuse> {
        match self.attribution.as_ref().map(|it| it.origin) {
            Some(BugOrigin::Inherited) => Some(Excuse::Inherited),
            Some(BugOrigin::Introduced | BugOrigin::Undecided) => None,
            None => self.ignored.then_some(Excuse::Ignored),
        }
    }

    /// Whether the campaign's base has been shown to have its bug.
    pub fn is_inherited(&self) -> bool {
        self.excuse() == Some(Excuse::Inherited)
    }

    /// Whether it keeps its campaign from passing.
    pub fn counts(&self) -> bool {
        self.excuse().is_none()
    }
}

const IGNORE: &str = "ignore";
const PROPERTIES: &str = "properties";

impl Goal {
    /// Notes what its profile and the `reference` profile beneath it leave out. This comes before
    /// anything else is ignored.
    pub fn read_reports(&mut self, reference: Reporting) {
        self.own_report_lists = Profile::report_table(&self.profile).keys().cloned().collect();
        let Reporting { properties, ignore } = Profile::reporting(&self.profile);
        self.own_properties = self.own_report_lists.contains(PROPERTIES).then_some(properties);
        self.ignored_by_profile = ignore;
        self.reference_report = reference;
    }

    /// Whether its runs are known to check this property. It reads no profile, so a farm can ask.
    pub fn checks(&self, property: &str) -> bool {
        let named = match self.own_report_lists.contains(PROPERTIES) {
            true => self.own_properties.as_ref(),
            false => Some(&self.reference_report.properties),
        };
        named.is_some_and(|named| named.is_empty() || named.iter().any(|name| name == property))
    }

    /// What its runs report.
    pub fn reporting(&self) -> Reporting {
        let (mut report, reference) = (Profile::reporting(&self.profile), &self.reference_report);
        if report.properties.is_empty() && !self.own_report_lists.contains(PROPERTIES) {
            report.properties.clone_from(&reference.properties);
        }
        if report.ignore.is_empty() {
            report.ignore = self.ignored_symptoms().to_vec();
        }
        report
    }

    /// Those that are left out whichever bug causes them.
    pub(crate) fn ignored_symptoms(&self) -> &[IgnoredSymptom] {
        match self.own_report_lists.contains(IGNORE) || !self.ignored_by_profile.is_empty() {
            true => &self.ignored_by_profile,
            false => &self.reference_report.ignore,
        }
    }

    /// Ignores these findings too.
    pub fn ignore_too(&mut self, findings: Vec<IgnoredFinding>) {
        if !findings.is_empty() {
            self.ignore.extend(findings);
            self.tell_runs_what_to_ignore();
        }
    }

    /// Makes it the same hunt of the build that `other` is for. Only a client can work out what a build
    /// declares, so that is taken from `other`, and nothing that its user chose.
    pub fn move_to_build_of(&mut self, other: &Goal) {
        let had_any = !self.ignore.is_empty();
        let outdated = std::mem::replace(&mut self.declared, other.declared.clone());
        self.ignore.retain(|it| outdated.iter().all(|declared| declared.id != it.id));
        self.ignore
            .extend(other.ignore.iter().filter(|it| other.declaration(&it.id).is_some()).cloned());
        self.reference_report = other.reference_report.clone();
        if had_any || !self.ignore.is_empty() {
            self.tell_runs_what_to_ignore();
        }
    }

    /// The symptoms that its runs go past, though each failure needs a receipt.
    pub fn passed_symptoms(&self) -> BTreeSet<&FailureType> {
        self.ignore.iter().map(|ignored| &ignored.failure_type).chain(&self.gate.symptoms).collect()
    }

    /// From the profile, the list reaches every plan, so that a seed replays as it was hunted.
    pub(crate) fn tell_runs_what_to_ignore(&mut self) {
        let of_findings = self.passed_symptoms().into_iter().map(|failure_type| IgnoredSymptom {
            property: failure_type.property.clone(),
            symptom: failure_type.symptom.clone(),
        });
        let symptoms = Vec::from_iter(self.ignored_symptoms().iter().cloned().chain(of_findings));
        self.profile = Some(Profile::with_report_list(self.profile.take(), IGNORE, &symptoms));
    }
}
