//! Whether a smaller plan's failure is still the same bug.
//!
//! Two bugs can have one symptom, and a shrinker makes hundreds of runs, each a chance for the
//! commoner bug to show. So a failure also has to pass most of the same *landmarks*: probes that
//! came closer to the first failure than coincidence explains, weighted by how rare they were in
//! that run. Some will be irrelevant. They are forgiven when the failure is seen at the same instant
//! on the same nodes without them, unless new ones took their place, which is how another bug looks.
//!
//! Two signs of another bug are sharper than that: a summary in other words, and a new probe whose
//! only hit is at the very instant of the failure.

use super::runaway::is_growth;
use crate::triage::Class;
use crate::triage::incident::{Incident, Sighting};
use crate::triage::wording::Wording;
use reprise_plan::{NodeId, Plan, Seed, Span};
use std::collections::BTreeSet;

/// A probe is a landmark if the chance of coincidence, in thousandths, is below this.
const LANDMARK_COINCIDENCE: u64 = 100;
/// Failures this close in time, under the same luck, are one and the same.
const SAME_INSTANT: Span = Span::millis(100);
/// Added to the distance within which a landmark must lie.
const SLACK: Span = Span::secs(3);
/// The weight of a probe that was hit once.
const WEIGHT_MAX: u32 = 1_000;

/// How much of the evidence must agree, in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rigour {
    /// Most of it.
    Strict = 55,
    /// Some of it. For the few runs that decide whether a plan is minimal.
    Lenient = 34,
}

#[derive(Clone, Debug)]
pub(super) struct Likeness {
    landmarks: Vec<Landmark>,
    /// The probes that the first failing run hit at any time.
    heard_of: Vec<usize>,
    /// The probes that accepted failures hit at their very instant.
    at_the_instant: BTreeSet<usize>,
    /// The last failure that was accepted.
    latest: Scene,
}

#[derive(Clone, Copy, Debug)]
struct Landmark {
    probe: usize,
    within: Span,
    weight: u32,
}

#[derive(Clone, Debug)]
struct Scene {
    class: Class,
    luck: Seed,
    at: Span,
    onset: Span,
    nodes: Vec<NodeId>,
    sightings: Vec<Sighting>,
    wording: Wording,
}

impl Scene {
    fn of(plan: &Plan, incident: Incident<'_>) -> Scene {
        Scene {
            class: incident.class(),
            luck: plan.luck,
            at: incident.at(),
            onset: incident.onset(plan),
            nodes: incident.failure.nodes.clone(),
            sightings: incident.sightings().collect(),
            wording: Wording::of(incident.failure),
        }
    }

    fn landmarks(&self) -> impl Iterator<Item = Landmark> {
        let close = |it: &&Sighting| it.coincidence(self.onset) < LANDMARK_COINCIDENCE;
        self.sightings.iter().filter(close).map(|sighting| Landmark {
            probe: sighting.probe,
            within: self.onset.saturating_sub(sighting.last) * 4 + SLACK,
            weight: WEIGHT_MAX / sighting.hits.clamp(1, WEIGHT_MAX),
        })
    }

    fn passes(&self, landmark: &Landmark) -> bool {
        let near = |it: &Sighting| self.onset <= it.last + landmark.within;
        self.sightings.iter().any(|it| it.probe == landmark.probe && near(it))
    }

    /// The probes whose only hit came at the instant of the failure.
    fn probes_at_the_instant(&self) -> impl Iterator<Item = usize> {
        self.sightings.iter().filter(|it| it.last == self.at && it.hits == 1).map(|it| it.probe)
    }

    fn coincides_with(&self, other: &Scene) -> bool {
        let apart = self.at.max(other.at) - self.at.min(other.at);
        self.luck == other.luck && self.nodes == other.nodes && apart <= SAME_INSTANT
    }
}

impl Likeness {
    /// Accepts any failure of the same class that shows no sharp sign of another bug.
    pub fn by_class(plan: &Plan, incident: Incident<'_>) -> Likeness {
        let heard_of = incident.sightings().map(|sighting| sighting.probe).collect();
        let latest = Scene::of(plan, incident);
        let at_the_instant = latest.probes_at_the_instant().collect();
        Likeness { landmarks: Vec::new(), heard_of, at_the_instant, latest }
    }

    /// From now on, holds failures to the landmarks of the latest.
    pub fn take_bearings(&mut self) {
        self.landmarks = self.latest.landmarks().collect();
    }

    pub fn accepts(&self, plan: &Plan, incident: Incident<'_>, rigour: Rigour) -> bool {
        let scene = Scene::of(plan, incident);
        let is_new = |probe| !self.at_the_instant.contains(&probe);
        if scene.wording.differs_from(&self.latest.wording)
            || !scene.coincides_with(&self.latest) && scene.probes_at_the_instant().any(is_new)
        {
            return false;
        }
        let (mut kept, mut lost) = (0, 0);
        for landmark in &self.landmarks {
            *if scene.passes(landmark) { &mut kept } else { &mut lost } += landmark.weight;
        }
        // In a short run every probe is rare, so newcomers count only as far as they replace.
        let unheard_of = |landmark: &Landmark| !self.heard_of.contains(&landmark.probe);
        let gained: u32 = scene.landmarks().filter(unheard_of).map(|it| it.weight).sum();
        let replaced = gained.min(lost);
        let forgiven = replaced == 0 && scene.coincides_with(&self.latest);
        let against = if forgiven { 0 } else { lost + replaced };
        let classes = [&scene.class, &self.latest.class];
        (classes[0] == classes[1] || classes.into_iter().all(is_growth))
            && 100 * kept >= rigour as u32 * (kept + against)
    }

    /// Follows the failure to an accepted plan.
    pub fn follow(&mut self, plan: &Plan, incident: Incident<'_>) {
        let scene = Scene::of(plan, incident);
        if scene.coincides_with(&self.latest) {
            self.landmarks.retain(|it| scene.passes(it) || !self.latest.passes(it));
        }
        self.at_the_instant.extend(scene.probes_at_the_instant());
        self.latest = scene;
    }
}
