//! Explains a run: one screen for a terminal, a longer report, and a page on which to explore it.
//!
//! The run is traced twice, so that no more than a few bytes of each event are held at once:
//!
//! 1. `followed` takes the keys, values and files to follow from the words of the failure.
//! 2. `gather::summary` notes every causal link, whatever stands out from the routine, and every
//!    event that carries a followed text.
//! 3. `experiments` runs variations of the plan, to find the unsynced changes that the failure
//!    needs and the nearest run that passes.
//! 4. `report::selection` picks the events worth showing, and `gather::excerpt` keeps those whole.
//!
//! `report` puts the result into words, `terminal` prints it, and `page` draws it. Nothing here
//! knows any particular system, and all text from a build is treated as hostile.

mod experiments;
mod followed;
mod gather;
mod listing;
mod log;
mod names;
mod page;
mod replayer;
mod report;
mod terminal;
mod words;

pub use listing::{States, list_event, list_files};
pub use log::Log;
pub use names::Names;
pub use replayer::{BuildReplayer, Replayer};
pub use terminal::Length;
pub use words::printable;

use experiments::Experiments;
use gather::{Excerpt, Summary};
use report::{Report, Selection};
use reprise_plan::{Catalog, Failure, FailureProbability, Outcome, Plan, TraceOptions};

/// A run to explain.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    /// What the build says about itself.
    pub catalog: &'a Catalog,
    /// The plan that was run.
    pub plan: &'a Plan,
    /// What went wrong. `None` for a pass.
    pub failure: Option<&'a Failure>,
    /// `None` if the run died, hung or was trapped.
    pub outcome: Option<&'a Outcome>,
    /// Some ordinary runs of the same build, which show which probes are routine. May be empty.
    pub usual: &'a [Outcome],
    /// Where the run came from, such as its seed and build.
    pub origin: &'a str,
    /// The command that repeats the run.
    pub replay: &'a str,
}

/// What to gather.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most steps in the full report, not counting those of the evidence.
    pub steps: usize,
    /// The most events on the page.
    pub events: usize,
    /// Keys, values or files to follow, besides those that the failure names.
    pub follow: Vec<String>,
}

impl Default for Options {
    fn default() -> Options {
        Options { steps: 40, events: 10_000, follow: Vec::new() }
    }
}

/// A run, explained.
pub struct Explanation {
    report: Report,
    summary: Summary,
    excerpt: Excerpt,
}

/// Explains a run.
pub fn explain<R: Replayer>(
    case: &Case<'_>,
    options: &Options,
    replayer: &mut R,
) -> Result<Explanation, R::Error> {
    let follow = followed::choose(case.failure, &options.follow);
    let mut tracing = TraceOptions { states: true, follow, ..TraceOptions::default() };
    let mut summary = Summary::new(case, &tracing.follow);
    gather::read(case, &tracing, replayer, |seen| summary.add(&seen))?;
    summary.finish(case);

    let experiments = Experiments::run(case, &summary, replayer)?;
    let selection = Selection::choose(case, &summary, &experiments, options.steps);
    (tracing.stacks, tracing.disks_at) = (selection.events(), summary.disk_events());
    let mut excerpt = Excerpt::new(&summary, &tracing.stacks, options.events);
    gather::read(case, &tracing, replayer, |seen| excerpt.add(seen))?;
    excerpt.find_callers(|addresses| replayer.callers(addresses));

    let mut report = Report::new(case, &summary, &selection, &excerpt, &experiments);
    report.histories = report::histories(&summary, options.follow.len());
    report.sources = report::sources(&report, |file| replayer.source(file));
    Ok(Explanation { report, summary, excerpt })
}

impl Explanation {
    /// Adds the plot of when the failure became inevitable.
    pub fn with_odds(mut self, odds: Option<FailureProbability>) -> Explanation {
        self.report.odds = odds;
        self
    }

    /// The report for a terminal of this many columns, with ANSI styles.
    pub fn text(&self, width: usize, length: Length) -> String {
        terminal::print(&self.report, width, length)
    }

    /// The report as data.
    pub fn json(&self) -> serde_json::Value {
        serde_json::to_value(&self.report).expect("a report is plain data")
    }

    /// The report and a space-time diagram, as one HTML page that loads nothing else.
    pub fn html(&self) -> String {
        page::render(&self.report, &self.summary, &self.excerpt)
    }
}
