//! The failing run beside the nearest run that passes.

use crate::explain::experiments::PassingRun;
use crate::explain::gather::{HighlightKind, Series, Summary};
use crate::explain::words::{clock, shortened};
use reprise_plan::{Actor, Span};
use serde::Serialize;
use std::collections::BTreeSet;

/// So many lines are kept from each run.
const LINES_MAX: usize = 8;
/// Of a long beginning that both runs share, so many words are kept at each end.
const CONTEXT_WORDS: usize = 3;

/// Where two runs diverge, and what each does then.
#[derive(Serialize)]
pub struct Comparison {
    /// How the passing plan differs, and the first event at which the runs do.
    pub heading: String,
    /// What happens in one run and not in the other, each with a weight for a short report.
    pub only_failing: Vec<(String, f64)>,
    pub only_passing: Vec<(String, f64)>,
}

pub fn compare(failing: &Summary, passing: &PassingRun) -> Comparison {
    let pairs = failing.links.all().iter().zip(passing.summary.links.all());
    let same = pairs.take_while(|(a, b)| a.hash == b.hash).count();
    let parting = failing.links.all().get(same);
    let since = parting.map_or(Span::ZERO, |link| link.at);
    let when = parting.map(|it| format!(" The runs part at {} (#{}).", clock(it.at), it.number));
    Comparison {
        heading: format!("{}, the run passes.{}", passing.change, when.unwrap_or_default()),
        only_failing: only_in(failing, &passing.summary, since),
        only_passing: only_in(&passing.summary, failing, since),
    }
}

/// The kinds of log line, probe and change of state that an actor shows from `since` on.
pub fn topics(run: &Summary, since: Span) -> BTreeSet<(Actor, HighlightKind, &str)> {
    let late = |series: &&Series| series.occurrences.last().is_some_and(|it| it.at >= since);
    run.series.iter().filter(late).map(|it| (it.actor, it.kind, &*it.topic)).collect()
}

/// The first things that `run` does and `other` does not. A line that differs only in its numbers
/// counts too, for less.
fn only_in(run: &Summary, other: &Summary, since: Span) -> Vec<(String, f64)> {
    let other_topics = topics(other, since);
    let texts =
        |it: &'_ Series| it.occurrences.iter().map(|one| (it.actor, one.text.clone())).collect();
    let other_texts: BTreeSet<(Actor, String)> =
        other.series.iter().flat_map::<Vec<_>, _>(texts).collect();
    let mut found = Vec::new();
    for series in run.series.iter().filter(|it| matches!(it.actor, Actor::Node(_))) {
        let Some(first) = series.occurrences.iter().find(|it| it.at >= since) else { continue };
        let is_new = !other_topics.contains(&(series.actor, series.kind, &*series.topic));
        let is_rare = run.totals[&(series.kind, series.topic.clone())] <= 3 * run.nodes.len();
        let weight = match series.kind {
            HighlightKind::Log | HighlightKind::Down if is_new => 1.0,
            HighlightKind::Fall if is_new => 0.9,
            HighlightKind::Probe if is_new => 0.6,
            HighlightKind::Log
                if is_rare && !other_texts.contains(&(series.actor, first.text.clone())) =>
            {
                0.5
            }
            _ => continue,
        };
        found.push((first, series, weight));
    }
    found.sort_by_key(|(first, ..)| (first.event, first.order));
    let mut shown = BTreeSet::new();
    found.retain(|(_, series, _)| shown.insert((series.kind, &series.topic)));
    let lines =
        found.into_iter().take(LINES_MAX).zip(0..).map(|((first, series, weight), place)| {
            let others = other_texts.iter().filter(|(actor, _)| *actor == series.actor);
            let shared = others.map(|(_, text)| shared_words(text, &first.text)).max().unwrap_or(0);
            let mut words: Vec<&str> = first.text.split(' ').collect();
            if shared > 2 * CONTEXT_WORDS {
                words.splice(CONTEXT_WORDS..shared - CONTEXT_WORDS, ["…"]);
            }
            let text = shortened(&words.join(" "), 200);
            let text = if series.kind == HighlightKind::Probe { format!("[{text}]") } else { text };
            (format!("{} {} {text}", clock(first.at), series.actor), weight * 0.8f64.powi(place))
        });
    lines.collect()
}

fn shared_words(one: &str, other: &str) -> usize {
    one.split(' ').zip(other.split(' ')).take_while(|(a, b)| a == b).count()
}
