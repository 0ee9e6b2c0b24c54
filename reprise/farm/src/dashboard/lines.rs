//! The lines that a campaign's runs reached, and the changed ones that they did not.

use crate::api::{Lines, Untested};
use crate::dashboard::parts::{Tone, card, empty, meter};
use maud::{Markup, html};
use reprise_campaign::numbers::{counted, grouped, percent, ranges};
use std::cmp::Reverse;

pub fn lines(lines: &Lines) -> Markup {
    let runs = counted(lines.runs, "run");
    html! {
        @if let Some(changed) = &lines.changed { (unreached(changed, &runs)) }
        @if let Some((reached, all)) = lines.totals() {
            @let note = format!("{} of {} reached ({}) in {runs}", grouped(reached), grouped(all), percent(reached as f64 / all.max(1) as f64));
            (card("lines", "Lines", note, files(lines)))
        }
    }
}

fn unreached(Untested { lines, unreached, without_code }: &Untested, runs: &str) -> Markup {
    let count: usize = unreached.values().map(Vec::len).sum();
    let list = html! { ul.chips.inside {
        @for (file, lines) in unreached { li { (file) small { (ranges(lines, '–')) } } }
        @for name in without_code { li { (name) small { "has no code in the build" } } }
    } };
    let is_empty = count == 0 && without_code.is_empty();
    let content =
        if is_empty { empty("Every changed line that has code was reached.") } else { list };
    let note =
        format!("{} of {} with code, in {runs}", grouped(count as u64), grouped(*lines as u64));
    card("changed", "Changed lines never reached", note, content)
}

/// Those with the most unreached lines come first.
fn files(lines: &Lines) -> Markup {
    let mut files = Vec::from_iter(&lines.files);
    files.sort_by_key(|(_, (reached, all))| Reverse(all.saturating_sub(*reached)));
    html! { div.scroll { table {
        tr { th { "File" } th.number { "Reached" } th.number { "Lines" } th { "Share" } }
        @for (name, &(reached, all)) in files { tr {
            td.wide title=(name) { (name) }
            td.number { (grouped(reached.into())) }
            td.number { (grouped(all.into())) }
            td { (meter(Tone::Busy, f64::from(reached) / f64::from(all.max(1)))) }
        } }
    } } }
}
