//! Turns a run into a story that can be read in a minute, and a page on which to explore it.
//!
//! The run is traced twice, so that no more than a few bytes of each event are held at once:
//!
//! 1. `gather::survey` notes every causal link, and whatever stands out from the routine.
//! 2. `story::plot` picks the moments worth telling.
//! 3. `gather::excerpt` keeps those events whole, with their causes and neighbours.
//!
//! `story` puts the result into words, `terminal` prints it, and `page` draws it. Nothing here does
//! IO or knows any particular system, and all text from a build is treated as hostile.

mod gather;
mod listing;
mod page;
mod story;
mod terminal;
mod words;

pub use listing::{States, list_event};

use gather::{Excerpt, Survey};
use reprise_plan::{Catalog, Failure, Odds, Outcome, Plan, TraceEvent};
use story::{Plot, Story};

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

/// How much to tell.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most moments in the story, not counting those of the evidence.
    pub moments: usize,
    /// The most events on the page.
    pub events: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { moments: 36, events: 10_000 }
    }
}

/// A run, explained.
pub struct Explanation {
    story: Story,
    survey: Survey,
    excerpt: Excerpt,
}

/// Explains a run. `trace` is called twice, and must hand over every event, with nodes' states.
pub fn explain<E>(
    case: &Case<'_>,
    limits: Limits,
    mut trace: impl FnMut(&mut dyn FnMut(TraceEvent)) -> Result<(), E>,
) -> Result<Explanation, E> {
    let mut survey = Survey::new(case);
    gather::read(case, &mut trace, |seen| survey.add(&seen))?;
    survey.finish(case);
    let plot = Plot::choose(case, &survey, limits.moments);
    let mut excerpt = Excerpt::new(&survey, &plot.events(), limits.events);
    gather::read(case, &mut trace, |seen| excerpt.add(seen))?;
    let story = Story::tell(case, &survey, &plot, &excerpt);
    Ok(Explanation { story, survey, excerpt })
}

impl Explanation {
    /// Adds the plot of when the failure became inevitable.
    pub fn with_odds(mut self, odds: Option<Odds>) -> Explanation {
        self.story.odds = odds;
        self
    }

    /// The story for a terminal of this many columns, with ANSI styles.
    pub fn text(&self, width: usize) -> String {
        terminal::print(&self.story, width)
    }

    /// The story as data.
    pub fn json(&self) -> serde_json::Value {
        serde_json::to_value(&self.story).expect("a story is plain data")
    }

    /// The story and a space-time diagram, as one HTML page that loads nothing else.
    pub fn html(&self) -> String {
        page::render(&self.story, &self.survey, &self.excerpt)
    }
}
