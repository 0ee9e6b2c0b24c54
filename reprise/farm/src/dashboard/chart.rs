//! Charts of values over time. The bars are placed by percentages and coloured by the style sheet, so
//! they fit any width and either theme with no script.

use crate::api::{Interval, Overview};
use crate::dashboard::words::{rate, span};
use maud::{Markup, html};

const BARS: i64 = 60;
/// The lengths that a bar may have. The shortest that shows all the work is used.
const BAR_SECONDS: [i64; 3] = [10, 30, 60];
const GRID_LINES: u32 = 4;

/// Seeds and short runs a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rates {
    pub checked: f64,
    pub failed: f64,
}

/// Over some seconds that end `back` seconds before the present interval, which is unfinished.
pub fn rates(farm: &Overview, back: i64, seconds: i64) -> Rates {
    let end = farm.now - farm.now % Interval::SECONDS - back;
    let mut rates = Rates::default();
    for interval in farm.throughput.iter().filter(|it| (end - seconds..end).contains(&it.start)) {
        rates.checked += (interval.seeds_checked + interval.short_runs) as f64 / seconds as f64;
        rates.failed += interval.seeds_failed as f64 / seconds as f64;
    }
    rates
}

pub fn chart(farm: &Overview) -> Markup {
    let history = farm.throughput.first().map_or(0, |first| farm.now - first.start);
    let step = BAR_SECONDS.into_iter().find(|step| step * BARS >= history).unwrap_or(60);
    let bar = |back: i64| {
        let (Rates { checked, failed }, ago) =
            (rates(farm, back * step, step), span(((back + 1) * step) as u64));
        let title =
            format!("{ago} ago: {} checked and {} failed a second", rate(checked), rate(failed));
        Bar { values: [checked, failed], title }
    };
    let label =
        |back| if back == 0 { "now".into() } else { format!("−{} min", back as i64 * step / 60) };
    bars("Runs a second", &Vec::from_iter((0..BARS).map(bar)), false, label)
}

/// Two values, of which the second is the bad news, and the words for them.
pub struct Bar {
    pub values: [f64; 2],
    pub title: String,
}

/// Draws bars, given the latest first. Unless they are `side_by_side`, a bar's second value is part of its
/// first. `label` names the time that is so many bars back.
pub fn bars(
    what: &str,
    bars: &[Bar],
    side_by_side: bool,
    label: impl Fn(usize) -> String,
) -> Markup {
    let (peak, count) = (bars.iter().flat_map(|bar| bar.values).fold(0.0, f64::max), bars.len());
    let grid = round_up(peak / f64::from(GRID_LINES));
    let up = |rate: f64| rate / (grid * f64::from(GRID_LINES));
    let across = |bars_back: f64| percent(1.0 - bars_back / count as f64);
    let width = if side_by_side { 0.4 } else { 0.8 };
    html! { div.plot { svg.chart role="img" aria-label={ (what) ", at most " (rate(peak)) } {
        @for line in 0..=GRID_LINES {
            @let (value, y) = (grid * f64::from(line), percent(1.0 - up(grid * f64::from(line))));
            line x2="100%" y1=(y) y2=(y) {}
            text x="-10" y=(y) dy="4" text-anchor="end" { (rate(value).trim_end_matches(".0")) }
        }
        @for back in (0..=count).step_by((count / 5).max(1)) {
            text x=(across(back as f64)) y="100%" dy="20" text-anchor="middle" { (label(back)) }
        }
        @for (back, bar) in bars.iter().enumerate().filter(|(_, bar)| bar.values != [0.0; 2]) { g {
            title { (bar.title) }
            @for (class, value, left) in [("checked", bar.values[0], 0.9), ("failed", bar.values[1], 0.1 + width)] {
                // One failure among thousands of seeds must still show.
                @let height = if value > 0.0 { up(value).max(0.012) } else { 0.0 };
                rect.(class) x=(across(back as f64 + left)) width=(percent(width / count as f64))
                    y=(percent(1.0 - height)) height=(percent(height)) rx="1.5" {}
            }
        } }
    } } }
}

fn percent(share: f64) -> String {
    format!("{:.2}%", share * 100.0)
}

/// The next round number, and no less than one.
fn round_up(value: f64) -> f64 {
    let unit = 10f64.powf(value.max(1.0).log10().floor());
    let round = [1.0, 2.0, 3.0, 4.0, 5.0, 8.0].into_iter().find(|round| round * unit >= value);
    round.unwrap_or(10.0) * unit
}
