//! Which faults took effect, and which sites and probes fired.

use super::Table;
use super::words::{counted, flow, grouped, paragraph, percent};
use console::style;
use reprise_campaign::{Coverage, Firings};
use serde_json::{Value, json};

/// How many of the rarest are named when there is no room for all.
const RAREST: usize = 3;

pub fn coverage_text(coverage: &Coverage, full: bool) -> String {
    let sections = [
        ("Faults", "kinds took effect", &coverage.faults, shares as fn(&[&Firings]) -> String),
        ("Buggify", "sites fired", &coverage.buggify_sites, rarest),
        ("Probes", "fired", &coverage.probes, rarest),
    ];
    let mut text = String::new();
    for (title, verb, all, briefly) in sections.into_iter().filter(|section| !section.2.is_empty())
    {
        let fired: Vec<_> = all.iter().filter(|firings| firings.seeds > 0).collect();
        let tally = format!("{} of {} {verb}", fired.len(), all.len());
        text += &format!("\n{}  {tally}\n", style(title).bold());
        text += &if full { table(all) } else { briefly(&fired) };
        if fired.len() < all.len() {
            text += &paragraph(&format!("{} {}", style("never:").yellow(), never(all).join(", ")));
        }
    }
    text
}

fn shares(fired: &[&Firings]) -> String {
    flow(fired.iter().map(|firings| format!("{} {}", firings.name, percent(firings.share))))
}

fn rarest(fired: &[&Firings]) -> String {
    let mut fired = fired.to_vec();
    fired.sort_by_key(|firings| firings.seeds);
    flow(fired.iter().take(RAREST).enumerate().map(|(place, firings)| {
        let lead = if place == 0 { "rarest: " } else { "" };
        format!("{lead}{} in {}", firings.name, counted(firings.seeds, "seed"))
    }))
}

fn table(all: &[Firings]) -> String {
    let mut table = Table::new(["name", ">times", ">seeds", ">share", ""]);
    for Firings { name, location, seeds, share, total } in all {
        let location = style(location.as_deref().unwrap_or_default()).dim().to_string();
        table.row([name.clone(), grouped(*total), grouped(*seeds), percent(*share), location]);
    }
    table.to_string()
}

fn never(all: &[Firings]) -> Vec<&str> {
    all.iter().filter(|firings| firings.seeds == 0).map(|firings| firings.name.as_str()).collect()
}

pub fn never_json(coverage: &Coverage) -> Value {
    json!({
        "faults": never(&coverage.faults),
        "buggify_sites": never(&coverage.buggify_sites),
        "probes": never(&coverage.probes),
    })
}
