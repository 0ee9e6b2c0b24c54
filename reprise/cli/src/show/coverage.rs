//! Which faults took effect, and which sites and probes fired.

use super::Table;
use super::words::{grouped, paragraph, percent};
use console::style;
use reprise_campaign::{Coverage, HitCount};
use serde_json::{Value, json};

/// How many of the things that never happened are named in the short report.
const NAMED: usize = 3;

/// One line for each sort of thing of which some never happened.
pub fn never_text(coverage: &Coverage) -> Vec<String> {
    let describe = |(sort, all): (&str, &Vec<HitCount>)| {
        let never = never(all);
        let more = if never.len() > NAMED { ", ..." } else { "" };
        let names = never[..never.len().min(NAMED)].join(", ");
        (!never.is_empty())
            .then(|| format!("{} of {} {sort}: {names}{more}", never.len(), all.len()))
    };
    let sorts = [
        ("fault kinds", &coverage.faults),
        ("buggify sites", &coverage.buggify_sites),
        ("probes", &coverage.probes),
    ];
    sorts.into_iter().filter_map(describe).collect()
}

/// A table for each sort of thing.
pub fn coverage_text(coverage: &Coverage) -> String {
    let sections = [
        ("Faults", "kinds took effect", &coverage.faults),
        ("Buggify", "sites fired", &coverage.buggify_sites),
        ("Probes", "fired", &coverage.probes),
    ];
    let mut text = String::new();
    for (title, verb, all) in sections.into_iter().filter(|section| !section.2.is_empty()) {
        let never = never(all);
        let tally = format!("{} of {} {verb}", all.len() - never.len(), all.len());
        text += &format!("\n{}  {tally}\n{}", style(title).bold(), table(all));
        if !never.is_empty() {
            text += &paragraph(&format!("{} {}", style("never:").yellow(), never.join(", ")));
        }
    }
    text
}

fn table(all: &[HitCount]) -> String {
    let mut table = Table::new(["name", ">times", ">seeds", ">share", ""]);
    for HitCount { name, location, seeds, share, total } in all {
        let location = style(location.as_deref().unwrap_or_default()).dim().to_string();
        table.row([name.clone(), grouped(*total), grouped(*seeds), percent(*share), location]);
    }
    table.to_string()
}

fn never(all: &[HitCount]) -> Vec<&str> {
    all.iter().filter(|hits| !hits.is_hit()).map(|hits| hits.name.as_str()).collect()
}

pub fn never_json(coverage: &Coverage) -> Value {
    json!({
        "faults": never(&coverage.faults),
        "buggify_sites": never(&coverage.buggify_sites),
        "probes": never(&coverage.probes),
    })
}
