//! Whether a smaller plan's failure is still the same bug.
//!
//! Two bugs can have one symptom, and a shrinker makes hundreds of runs, each a chance for the
//! commoner bug to show. So a failure also has to pass the same *landmarks*: probes that came
//! closer to the first failure than coincidence explains. Some of those will be irrelevant. They
//! are forgotten when the failure is seen at the same instant on the same nodes without them.

use crate::Class;
use crate::incident::Incident;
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
    /// Every landmark.
    Strict,
    /// Half of them. For the few runs that decide whether a plan is minimal.
    Lenient,
}

#[derive(Clone, Debug)]
pub(super) struct Likeness {
    class: Class,
    landmarks: Vec<Landmark>,
    luck: Seed,
    at: Span,
    nodes: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug)]
struct Landmark {
    probe: usize,
    within: Span,
}

impl Landmark {
    fn is_in(&self, plan: &Plan, incident: Incident<'_>) -> bool {
        let onset = incident.onset(plan);
        incident.sightings().any(|it| it.probe == self.probe && onset <= it.last + self.within)
    }
}

impl Likeness {
    /// Accepts any failure of the same class.
    pub fn by_class(plan: &Plan, incident: Incident<'_>) -> Likeness {
        Likeness {
            class: incident.class(),
            landmarks: Vec::new(),
            luck: plan.luck,
            at: incident.at(),
            nodes: incident.failure.nodes.clone(),
        }
    }

    pub fn with_landmarks(plan: &Plan, incident: Incident<'_>) -> Likeness {
        let onset = incident.onset(plan);
        let landmarks = incident
            .sightings()
            .filter(|it| it.coincidence(onset) < LANDMARK_COINCIDENCE)
            .map(|it| Landmark {
                probe: it.probe,
                within: onset.saturating_sub(it.last) * 4 + SLACK,
            })
            .collect();
        Likeness { landmarks, ..Likeness::by_class(plan, incident) }
    }

    pub fn accepts(&self, plan: &Plan, incident: Incident<'_>, rigour: Rigour) -> bool {
        let passed = self.landmarks.iter().filter(|it| it.is_in(plan, incident)).count();
        let needed = match rigour {
            Rigour::Strict => self.landmarks.len(),
            Rigour::Lenient => self.landmarks.len() / 2,
        };
        incident.class() == self.class && (passed >= needed || self.is_undisturbed(plan, incident))
    }

    fn is_undisturbed(&self, plan: &Plan, incident: Incident<'_>) -> bool {
        plan.luck == self.luck
            && incident.failure.nodes == self.nodes
            && incident.at().as_micros().abs_diff(self.at.as_micros()) <= SAME_INSTANT.as_micros()
    }

    /// Follows the failure to an accepted plan.
    pub fn follow(&mut self, plan: &Plan, incident: Incident<'_>) {
        let mut landmarks = std::mem::take(&mut self.landmarks);
        landmarks.retain(|landmark| landmark.is_in(plan, incident));
        *self = Likeness { landmarks, ..Likeness::by_class(plan, incident) };
    }
}
