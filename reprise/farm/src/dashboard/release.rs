//! One commit: whether it is safe to release.

use crate::api::release::{Assessment, Release, Safety, Section, Standing};
use crate::dashboard::frame::Frame;
use crate::dashboard::parts::{
    Tone, badge, campaign_address, commit_address, empty, finding_address, tile,
};
use maud::{Markup, html};
use reprise_campaign::Discoveries;
use reprise_campaign::numbers::{abridged, counted, grouped, percent};

const HUNTS_SHOWN: usize = 24;

/// What is known of a commit, for the reader of this name.
pub fn release(reader: &str, Release { commit, answer, systems }: &Release) -> String {
    let short = commit.get(..10).unwrap_or(commit);
    let breadcrumbs = [(short.into(), commit_address(commit))];
    let live = systems.iter().any(|system| system.effort.running > 0);
    Frame { reader: Some(reader), breadcrumbs: &breadcrumbs, live }.around(html! {
        div.lead { h1 { "Is " (short) " safe to release?" (badge(tone(*answer), answer.words())) } }
        @if systems.is_empty() {
            section.card { br; (empty("No build of this commit has been hunted on this farm.")) }
        }
        @for system in systems { (assessment(system)) }
    })
}

fn tone(answer: Safety) -> Tone {
    match answer {
        Safety::NothingFound => Tone::Good,
        Safety::Unknown => Tone::Warn,
        Safety::Unsafe => Tone::Bad,
    }
}

fn assessment(system: &Assessment) -> Markup {
    let [findings, effort, promises, lines, faults, planted, discoveries] = system.sections();
    let hunts = system.effort.hunts.iter().rev().take(HUNTS_SHOWN);
    let hunts = html! { ul.chips.inside {
        @for name in hunts { li { a href=(campaign_address(name)) { (name) } } }
    } };
    let plain = |section: &Section| part(section, rows(section));
    html! {
        p.notice.(tone(system.answer)) {
            strong { (system.system) }
            @if !system.package.is_empty() { " (" (system.package) ")" }
            ": " (system.answer.words()) ". " (system.reason)
        }
        (tiles(system))
        (part(&findings, concerns(system, &findings)))
        (plain(&promises))
        div.columns.even { (plain(&lines)) (plain(&faults)) }
        div.columns.even { (plain(&planted)) (plain(&discoveries)) }
        (part(&effort, hunts))
    }
}

fn tiles(system: &Assessment) -> Markup {
    let effort = &system.effort;
    let cpu = effort.cpu();
    let (time, unit) = cpu.split_once(' ').unwrap_or_default();
    let unmeasured = |title| tile(title, Tone::Quiet, "–", "not measured");
    let share = |title, part: u64, all: u64| {
        let note = format!("{} of {}", grouped(part), grouped(all));
        tile(title, Tone::Plain, percent(part as f64 / all.max(1) as f64), note)
    };
    html! { div.tiles {
        (tile("Runs", Tone::Plain, abridged(effort.seeds.saturating_add(effort.short_runs)), counted(effort.hunts.len() as u64, "hunt")))
        (tile("CPU time", Tone::Plain, time, unit))
        @match system.lines.as_ref().and_then(|lines| lines.totals()) {
            Some((reached, all)) => (share("Lines reached", reached, all)),
            None => (unmeasured("Lines reached")),
        }
        @match &system.planted {
            Some(catch) => (share("Planted bugs caught", catch.caught as u64, catch.all() as u64)),
            None => (unmeasured("Planted bugs caught")),
        }
        @match system.latest_runs {
            Some(Discoveries { runs, new: 0 }) => (tile("New behaviour", Tone::Plain, "None", format!("in the last {} runs", abridged(runs)))),
            Some(Discoveries { runs, new }) => (tile("New behaviour", Tone::Warn, "Still found", format!("in one run of {}", grouped((runs / new).max(1))))),
            None => (unmeasured("New behaviour")),
        }
    } }
}

fn part(Section { id, title, statement, cannot_show, .. }: &Section, details: Markup) -> Markup {
    html! { section.card.assessed.(id) {
        header { h2 { (title) } }
        p.statement {
            @for (place, words) in statement.split('`').enumerate() {
                @if place % 2 == 1 { code { (words) } } @else { (words) }
            }
        }
        (details)
        small { (cannot_show) }
    } }
}

fn rows(Section { rows, .. }: &Section) -> Markup {
    html! { @if !rows.is_empty() { div.scroll { table {
        @for [name, figure, remark] in rows { tr {
            td.name title=(name) { (name) }
            td.number.bad[figure == "broken"] { (figure) }
            td.remark { (remark) }
        } }
    } } } }
}

/// The rows of the findings, with links.
fn concerns(system: &Assessment, Section { rows, .. }: &Section) -> Markup {
    html! { @if !rows.is_empty() { div { table {
        @for (concern, [name, standing, remark]) in system.findings.iter().zip(rows) { tr {
            @let tone = match concern.standing {
                Standing::Open => Tone::Bad,
                Standing::Unproven | Standing::NoVerdict => Tone::Warn,
                Standing::Accepted => Tone::Quiet,
            };
            td { a href=(finding_address(&concern.campaign, name)) { code { (name) } } }
            td { (badge(tone, standing)) }
            td.remark { (remark) }
        } }
    } } } }
}
