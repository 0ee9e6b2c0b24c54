//! The source lines around the places that a report names. No place is ranked as a suspect.

use super::Report;
use crate::explain::words::places;
use serde::Serialize;
use std::collections::BTreeMap;

/// The condition that led to a call is usually above it, so more lines are shown there.
const LINES_BEFORE: usize = 12;
const LINES_AFTER: usize = 5;
const PLACES_MAX: usize = 60;
const LINE_LIMIT: usize = 160;

/// A stretch of one file.
#[derive(Serialize)]
pub struct SourceExcerpt {
    /// Its `file:line`.
    pub place: String,
    pub file: String,
    pub line: usize,
    pub first_line: usize,
    pub lines: Vec<String>,
}

/// The places in the failure's own words, and then those of the steps, heaviest first.
pub fn sources(report: &Report, read: impl Fn(&str) -> Option<String>) -> Vec<SourceExcerpt> {
    let mut steps: Vec<_> = report.steps.iter().rev().collect();
    steps.sort_by(|a, b| b.weight.total_cmp(&a.weight));
    let of_steps = steps.iter().flat_map(|step| &step.lines);
    let of_steps = of_steps.flat_map(|line| line.places.iter().chain([&line.text]));
    let of_faults = report.faults.iter().flat_map(|fault| &fault.notes);
    let texts = [&report.summary].into_iter().chain(&report.evidence).chain(of_steps);

    let (mut files, mut excerpts) = (BTreeMap::new(), Vec::<SourceExcerpt>::new());
    for (file, line) in texts.chain(of_faults).flat_map(|text| places(text)) {
        let place = format!("{file}:{line}");
        if excerpts.len() == PLACES_MAX || excerpts.iter().any(|it| it.place == place) {
            continue;
        }
        let Some(text) = files.entry(file).or_insert_with(|| read(file)) else { continue };
        let first_line = line.saturating_sub(LINES_BEFORE).max(1);
        let lines = text.lines().take(line.saturating_add(LINES_AFTER)).skip(first_line - 1);
        let lines: Vec<String> =
            lines.map(|it| crate::explain::words::shortened(it, LINE_LIMIT)).collect();
        if line < first_line + lines.len() {
            excerpts.push(SourceExcerpt { place, file: file.into(), line, first_line, lines });
        }
    }
    excerpts
}
