//! A run in words: what broke, what was done to the system, and how the one led to the other.

mod faults;
mod moments;
mod plot;
mod setting;
mod states;

pub use moments::{Moment, Tone};
pub use plot::Plot;

use crate::Case;
use crate::gather::{Excerpt, Survey};
use crate::words::{clock, join, shortened};
use faults::FaultTold;
use reprise_plan::{FailureKind, Odds, Span};
use serde::Serialize;

/// No more lines of evidence than this are shown.
const EVIDENCE_LIMIT: usize = 24;

/// All that is told, ready to print or draw.
#[derive(Serialize)]
pub struct Story {
    pub system: String,
    pub nodes: usize,
    pub origin: String,
    /// `None` for a pass.
    pub kind: Option<FailureKind>,
    pub title: String,
    /// What the broken property promises.
    pub promise: String,
    pub summary: String,
    pub evidence: Vec<String>,
    pub faults: Vec<FaultTold>,
    /// Headed lines about the load and the settings.
    pub setting: Vec<(&'static str, String)>,
    pub moments: Vec<Moment>,
    /// How many moments the limit left out.
    pub untold: usize,
    /// When the failure was complete, and the event that completed it.
    pub crux_at: Span,
    pub crux_event: u64,
    /// Each field of the nodes' states at that time, with who held which value.
    pub states: Vec<(String, String)>,
    /// What the nodes were busy with, for a failure that no one event shows.
    pub traffic: Vec<String>,
    /// How likely the failure was at each moment, if that was measured.
    pub odds: Option<Odds>,
    pub replay: String,
}

impl Story {
    pub fn tell(case: &Case<'_>, survey: &Survey, plot: &Plot<'_>, excerpt: &Excerpt) -> Story {
        let (crux_event, crux_at) = survey.crux;
        let (title, promise, summary) = headline(case, crux_at);
        let evidence = case.failure.iter().flat_map(|failure| &failure.evidence);
        let mut evidence: Vec<String> =
            evidence.flat_map(|text| text.lines()).map(|line| shortened(line, 600)).collect();
        if evidence.len() > EVIDENCE_LIMIT {
            let rest = evidence.split_off(EVIDENCE_LIMIT).len();
            evidence.push(format!("… and {rest} more lines"));
        }
        Story {
            system: case.catalog.system.clone(),
            nodes: case.catalog.nodes.into(),
            origin: case.origin.into(),
            kind: case.failure.map(|failure| failure.kind),
            title,
            promise,
            summary,
            evidence,
            faults: faults::tell(case, survey),
            setting: setting::tell(case, crux_at),
            moments: moments::tell(survey, plot, excerpt),
            untold: plot.untold,
            crux_at,
            crux_event,
            states: states::compare(survey),
            traffic: states::traffic(case, survey),
            odds: None,
            replay: case.replay.into(),
        }
    }
}

/// The title, the promise and the summary.
fn headline(case: &Case<'_>, end: Span) -> (String, String, String) {
    let Some(failure) = case.failure else {
        let summary = format!("Every property held until the run ended at {}.", clock(end));
        return ("No failure".into(), String::new(), summary);
    };
    let promise = match failure.kind {
        FailureKind::Violation => {
            let mut properties = case.catalog.properties.iter();
            let declared = properties.find(|(name, _)| *name == failure.property);
            declared.map_or("An assertion in the system's own code holds.", |(_, promise)| promise)
        }
        FailureKind::Crash => "A process ends only on purpose, or because a fault ends it.",
        FailureKind::Hang => "Every handler returns, and simulated time moves on.",
        FailureKind::Unsupported => "None was broken: the simulator could not finish this run.",
        FailureKind::Nondeterminism => "A run depends on nothing but its build and its plan.",
    };
    let mut title = failure.property.clone();
    if !failure.symptom.is_empty() && failure.symptom != failure.property {
        title = format!("{title}: {}", failure.symptom);
    }
    let mut title = shortened(&title, 200);
    if !failure.nodes.is_empty() {
        title += &format!(", on {}", join(&failure.nodes, ", "));
    }
    (title, promise.into(), shortened(&failure.summary, 1_000))
}
