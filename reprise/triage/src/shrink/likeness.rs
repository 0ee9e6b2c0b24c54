//! Whether a smaller plan's failure is still the same bug.
//!
//! Two bugs can have one symptom, and a shrinker makes hundreds of runs, each a chance for the
//! commoner bug to show. So a failure also has to pass the same *landmarks*: probes that came
//! closer to the first failure than coincidence explains. Some of those will be irrelevant. They
//! are forgotten when the failure is seen at the same instant on the same nodes without them,
//! unless new landmarks have taken their place, which is how another bug looks.

use crate::Class;
use crate::incident::{Incident, Sighting};
use reprise_plan::{NodeId, Plan, Seed, Span};

/// A probe is a landmark if the chance of coincidence, in thousandths, is below this.
const LANDMARK_COINCIDENCE: u64 = 100;
/// Failures this close in time, under the same luck, are one and the same.
const SAME_INSTANT: Span = Span::millis(100);
/// Added to the distance within which a landmark must lie.
const SLACK: Span = Span::secs(3);

/// How much of the evidence must be there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rigour {
    /// Landmarks may be lost only if the failure is undisturbed.
    Strict,
    /// They may be lost, but not replaced. For the runs that decide whether a plan is minimal.
    Lenient,
}

#[derive(Clone, Debug)]
pub(super) struct Likeness {
    landmarks: Vec<Landmark>,
    /// The last failure that was accepted.
    latest: Scene,
}

#[derive(Clone, Copy, Debug)]
struct Landmark {
    probe: usize,
    within: Span,
}

#[derive(Clone, Debug)]
struct Scene {
    class: Class,
    luck: Seed,
    at: Span,
    onset: Span,
    nodes: Vec<NodeId>,
    sightings: Vec<Sighting>,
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
        }
    }

    fn landmarks(&self) -> impl Iterator<Item = Landmark> {
        let close = |it: &&Sighting| it.coincidence(self.onset) < LANDMARK_COINCIDENCE;
        self.sightings.iter().filter(close).map(|sighting| Landmark {
            probe: sighting.probe,
            within: self.onset.saturating_sub(sighting.last) * 4 + SLACK,
        })
    }

    fn passes(&self, landmark: &Landmark) -> bool {
        let near = |it: &Sighting| self.onset <= it.last + landmark.within;
        self.sightings.iter().any(|it| it.probe == landmark.probe && near(it))
    }

    fn coincides_with(&self, other: &Scene) -> bool {
        let apart = self.at.max(other.at) - self.at.min(other.at);
        self.luck == other.luck && self.nodes == other.nodes && apart <= SAME_INSTANT
    }
}

impl Likeness {
    /// Accepts any failure of the same class.
    pub fn by_class(plan: &Plan, incident: Incident<'_>) -> Likeness {
        Likeness { landmarks: Vec::new(), latest: Scene::of(plan, incident) }
    }

    /// From now on, holds failures to the landmarks of the latest.
    pub fn take_bearings(&mut self) {
        self.landmarks = self.latest.landmarks().collect();
    }

    pub fn accepts(&self, plan: &Plan, incident: Incident<'_>, rigour: Rigour) -> bool {
        let scene = Scene::of(plan, incident);
        let lost_none = self.landmarks.iter().all(|landmark| scene.passes(landmark));
        let gained_none = scene.landmarks().all(|landmark| self.latest.passes(&landmark));
        let may_lose = rigour == Rigour::Lenient || scene.coincides_with(&self.latest);
        scene.class == self.latest.class && (lost_none || (may_lose && gained_none))
    }

    /// Follows the failure to an accepted plan.
    pub fn follow(&mut self, plan: &Plan, incident: Incident<'_>) {
        self.latest = Scene::of(plan, incident);
        self.landmarks.retain(|landmark| self.latest.passes(landmark));
    }
}
