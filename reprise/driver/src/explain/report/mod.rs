//! A run in words: what broke, what was done to the system, and how the one led to the other.

mod answer;
mod comparison;
mod faults;
mod history;
mod selection;
mod setting;
mod sources;
mod states;
mod steps;

pub use history::{History, histories};
pub use selection::Selection;
pub use sources::sources;
pub use steps::{Step, Tone};

use crate::explain::experiments::Experiments;
use crate::explain::gather::{Excerpt, Summary};
use crate::explain::words::{clock, join, shortened};
use crate::explain::{Case, Names};
use answer::Answer;
use comparison::Comparison;
use faults::FaultReport;
use reprise_plan::{Actor, FailureKind, FailureProbability, Span, Violation};
use serde::Serialize;
use sources::SourceExcerpt;

/// No more lines of evidence than this are shown.
const EVIDENCE_LIMIT: usize = 400;

/// The whole report, ready to print or draw.
#[derive(Serialize)]
pub struct Report {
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
    /// How an executable came to give the reply that completed the failure.
    pub answer: Option<String>,
    #[serde(skip)]
    pub names: Names,
    pub faults: Vec<FaultReport>,
    /// Headed lines about the load and the settings.
    pub setting: Vec<(&'static str, String)>,
    pub steps: Vec<Step>,
    /// How many steps the limit left out.
    pub left_out: usize,
    /// When the failure was complete, and the event that completed it.
    pub failed_at: Span,
    pub failed_event: u64,
    /// Each field of the nodes' states at that time, with who held which value.
    pub states: Vec<(String, String)>,
    /// What the nodes were busy with, for a failure that no one event shows.
    pub traffic: Vec<String>,
    /// What the nodes concerned log just after the failure, if the run goes on.
    pub afterwards: Vec<String>,
    pub comparison: Option<Comparison>,
    /// The keys, values and files that the failure names, the most telling first.
    pub histories: Vec<History>,
    pub sources: Vec<SourceExcerpt>,
    /// How likely the failure was at each moment, if that was measured.
    pub odds: Option<FailureProbability>,
    pub replay: String,
}

impl Report {
    /// All but the histories and the sources.
    pub fn new(
        case: &Case<'_>,
        summary: &Summary,
        selection: &Selection<'_>,
        excerpt: &Excerpt,
        experiments: &Experiments,
    ) -> Report {
        let (failed_event, failed_at) = summary.failure;
        let (title, promise, observed) = headline(case, summary);
        let evidence = case.failure.iter().flat_map(|failure| &failure.evidence);
        let mut evidence: Vec<String> =
            evidence.flat_map(|text| text.lines()).map(|line| shortened(line, 600)).collect();
        if evidence.len() > EVIDENCE_LIMIT {
            let rest = evidence.split_off(EVIDENCE_LIMIT).len();
            evidence.push(format!("… and {rest} more lines"));
        }
        Report {
            system: case.catalog.system.clone(),
            nodes: case.catalog.nodes.into(),
            origin: case.origin.into(),
            kind: case.failure.map(|failure| failure.kind),
            title,
            promise,
            summary: observed,
            evidence,
            answer: Answer::last(summary).map(|answer| answer.tell(summary)),
            names: summary.names.clone(),
            faults: faults::faults(case, summary, experiments),
            setting: Vec::from_iter(
                (setting::tell(case, failed_at).into_iter())
                    .chain(summary.names.legend().map(|legend| ("Machines", legend)))
                    .chain(states::role_changes(summary)),
            ),
            steps: steps::steps(case, summary, selection, excerpt),
            left_out: selection.left_out,
            failed_at,
            failed_event,
            states: states::compare(summary),
            traffic: states::traffic(case, summary),
            afterwards: (experiments.afterwards.iter())
                .map(|(at, who, line)| format!("{} {who} {}", clock(*at), shortened(line, 240)))
                .collect(),
            comparison: experiments.passing.as_ref().map(|it| comparison::compare(summary, it)),
            histories: Vec::new(),
            sources: Vec::new(),
            odds: None,
            replay: case.replay.into(),
        }
    }
}

/// The title, the promise and the summary.
fn headline(case: &Case<'_>, summary: &Summary) -> (String, String, String) {
    let (names, (_, end)) = (&summary.names, summary.failure);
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
        FailureKind::Hang => match failure.property.as_str() {
            Violation::DEADLOCK => "A program's threads never wait for each other for ever.",
            Violation::PROGRAM_HANG => "No thread of a program stays in an endless loop.",
            _ => "Every handler returns, and simulated time moves on.",
        },
        FailureKind::Unsupported => "None was broken: the simulator could not finish this run.",
        FailureKind::Nondeterminism => "A run depends on nothing but its build and its plan.",
    };
    let mut title = failure.property.clone();
    if !failure.symptom.is_empty() && failure.symptom != failure.property {
        title = format!("{title}: {}", failure.symptom);
    }
    let mut title = shortened(&title, 200);
    let blamed = Vec::from_iter(failure.nodes.iter().map(|&node| Actor::Node(node)));
    let are_clients = !blamed.is_empty() && blamed.iter().all(|&actor| names.is_client(actor));
    if let Some(answer) = Answer::last(summary).filter(|_| are_clients) {
        title += &format!(", from {}", names.actor(answer.sent.actor));
    } else if !blamed.is_empty() {
        title += &format!(", on {}", join(blamed.iter().map(|&actor| names.actor(actor)), ", "));
    }
    (title, promise.into(), shortened(&failure.summary, 1_000))
}
