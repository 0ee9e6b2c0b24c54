//! What can be read from a failing run: its failure type, its time, and the probes that it hit.

use crate::runner::{Run, SITE, SPIN};
use reprise_plan::{Catalog, Failure, FailureKind, FaultEffect, Plan, Span};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// What went wrong, free of keys, node numbers, times and addresses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FailureType {
    /// Violation, crash, hang or nondeterminism.
    pub kind: FailureKind,
    /// The broken property, or the way of dying.
    pub property: String,
    /// The way in which it broke, or the source of the crash.
    pub symptom: String,
}

impl FailureType {
    /// The failure type of a failure.
    pub fn of(failure: &Failure) -> FailureType {
        FailureType {
            kind: failure.kind,
            property: failure.property.clone(),
            symptom: failure.symptom.clone(),
        }
    }

    /// Whether a run's failure type is this one. A crash or a hang that an earlier version
    /// recorded has no site, and stands for all the sites in its function. A spin may have no
    /// function either, and then stands for all those in its handler.
    pub fn covers(&self, other: &FailureType) -> bool {
        let without_site = other
            .symptom
            .rsplit_once(SITE)
            .filter(|_| matches!(other.kind, FailureKind::Crash | FailureKind::Hang));
        let rest = other.symptom.strip_prefix(&self.symptom).filter(|_| other.property == SPIN);
        (self.kind, &self.property) == (other.kind, &other.property)
            && (self.symptom == other.symptom
                || without_site.is_some_and(|(it, _)| it == self.symptom)
                || rest.is_some_and(|it| it.starts_with(" in ")))
    }
}

impl fmt::Display for FailureType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.property, self.symptom)
    }
}

/// The names of the probes that a run is known to have hit.
pub fn probes(catalog: &Catalog, run: &Run) -> BTreeSet<String> {
    let hits = run.outcome.iter().flat_map(|outcome| &outcome.probe_hits).enumerate();
    let counted = hits.filter(|(_, hits)| **hits > 0).map(|(place, _)| place);
    let places = counted.chain(run.probes_at_death.iter().flatten().copied());
    places.filter_map(|place| Some(catalog.probes.get(place)?.name.clone())).collect()
}

/// Whether a run missed every probe that [`probes`] leaves out.
pub(crate) fn are_probes_known(run: &Run) -> bool {
    run.outcome.is_some() || run.probes_at_death.is_some()
}

/// A failing run.
#[derive(Clone, Copy)]
pub(crate) struct FailedRun<'a> {
    pub run: &'a Run,
    pub failure: &'a Failure,
}

/// A probe's last hit in a failing run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProbeHit {
    /// The probe's place in the catalog.
    pub probe: usize,
    /// How often the run hit it.
    pub hits: u32,
    /// When it last did.
    pub last: Span,
}

impl<'a> FailedRun<'a> {
    /// `None` for a pass.
    pub fn of(run: &'a Run) -> Option<FailedRun<'a>> {
        Some(FailedRun { run, failure: run.failure.as_ref()? })
    }

    pub fn failure_type(&self) -> FailureType {
        FailureType::of(self.failure)
    }

    /// When the failure became visible.
    pub fn at(&self) -> Span {
        self.failure.at.unwrap_or(self.run.simulated)
    }

    /// The latest time at which the faults can have caused the failure: its own time, or the start
    /// of the calm.
    pub fn onset(&self, plan: &Plan) -> Span {
        self.at().min(plan.calm_at)
    }

    /// What each fault did. Empty if the run crashed.
    pub fn effects(&self) -> &'a [FaultEffect] {
        self.run.outcome.as_ref().map_or(&[], |outcome| &outcome.faults)
    }

    /// Every probe that was hit. Empty if the run crashed.
    pub fn probe_hits(&self) -> impl Iterator<Item = ProbeHit> + 'a {
        self.run.outcome.iter().flat_map(|outcome| {
            let probes = outcome.probe_hits.iter().zip(&outcome.probe_last_hit).enumerate();
            probes.filter_map(|(probe, (&hits, &last))| Some(ProbeHit { probe, hits, last: last? }))
        })
    }
}

impl ProbeHit {
    /// Roughly the chance, in thousandths, that a probe hit this often would by mere coincidence
    /// have been hit this close to `moment`. It needs no knowledge of the system's time scales.
    pub fn coincidence(&self, moment: Span) -> u64 {
        let distance = self.last.as_micros().abs_diff(moment.as_micros());
        let length = self.last.max(moment).as_micros().max(1);
        (distance.saturating_mul(1_000).saturating_mul(self.hits.into()) / length).min(1_000)
    }
}
