//! A hunt's line coverage.

use super::words::{counted, grouped, percent};
use crate::lines::Lines;
use reprise_campaign::numbers::ranges;
use serde_json::{Value, json};

/// The most places that are named in a summary. The JSON has them all.
const NAMED_MAX: usize = 30;

/// Sentences, each with the places that it is about.
pub fn statements(lines: &Lines) -> Vec<(String, Vec<String>)> {
    let (Lines { runs, changed, .. }, totals) = (lines, &lines.totals());
    let mut all = Vec::from_iter(totals.map(|(reached, lines)| {
        let share = percent(reached as f64 / lines as f64);
        let (reached, lines) = (grouped(reached), counted(lines, "line"));
        (
            format!(
                "{reached} of {lines} reached ({share}), in {} made again",
                counted(*runs, "run")
            ),
            vec![],
        )
    }));
    let Some(changed) = changed else { return all };
    let lines = counted(changed.lines as u64, "changed line");
    let places =
        changed.unreached.iter().map(|(file, lines)| format!("{file}:{}", ranges(lines, '-')));
    match changed.unreached.values().map(Vec::len).sum::<usize>() {
        0 if changed.lines == 0 => {
            all.push(("no changed line has code in the build".into(), vec![]))
        }
        0 => all.push((format!("{lines} with code, all reached"), vec![])),
        count => all.push((format!("no run reached {count} of {lines} with code:"), first(places))),
    }
    if !changed.without_code.is_empty() {
        all.push((
            "changed, but not in the build:".into(),
            first(changed.without_code.iter().cloned()),
        ));
    }
    all
}

fn first(places: impl ExactSizeIterator<Item = String>) -> Vec<String> {
    let more = (places.len() > NAMED_MAX).then(|| format!("and {} more", places.len() - NAMED_MAX));
    places.take(NAMED_MAX).chain(more).collect()
}

pub fn lines_json(lines: &Lines) -> Value {
    let (Lines { runs, changed, .. }, totals) = (lines, lines.totals());
    let (reached, lines) = totals.unzip();
    json!({ "runs": runs, "reached": reached, "total": lines, "changed": changed })
}
