//! The pages that look back: all findings, all campaigns, and trends.

use crate::api::{Day, Filter, Listing, Status, TrackedFinding, date};
use crate::dashboard::chart::{Bar, bars};
use crate::dashboard::frame::Frame;
use crate::dashboard::parts::{
    Tone, badge, campaign_address, campaigns, card, empty, finding_address, label, tile,
};
use maud::{Markup, html};
use reprise_campaign::numbers::{counted, grouped};

/// The days that trends may cover, the default first.
pub const TREND_DAYS: [u16; 3] = [90, 30, 365];

/// A page of findings, for the reader of this name.
pub fn finding_list(reader: &str, filter: &Filter, listing: &Listing<TrackedFinding>) -> String {
    let fields = html! {
        (field("text", "Words", &filter.text))
        (field("owner", "Owner", &filter.owner))
        (states(filter, &Filter::FINDING_STATES))
    };
    let table = html! { table {
        tr { th { "Finding" } th {} th { "What went wrong" } th { "Branch" } th { "Owner" } th { "Opened" } th { "Seen in" } }
        @for it in &listing.items { tr {
            @let summary = &it.summary;
            td { a href=(finding_address(summary.campaign, &summary.id)) { code { (summary.id) } } }
            td { (standing(it)) }
            td.wide title=(summary.summary) {
                (summary.property) ": " (summary.symptom) span.soft { " · " (it.system) }
                small { (it.story().join(" · ")) }
            }
            td.name { @if it.branch.is_empty() { span.soft { "none" } } @else { (it.branch) } }
            td.name { (it.owner) }
            td.soft { (date(it.opened)) }
            td { a href=(campaign_address(summary.campaign)) { (summary.campaign) } }
        } }
    } };
    list(reader, ("findings", "Findings"), (filter, fields), listing, table)
}

/// A page of campaigns.
pub fn campaign_list(reader: &str, filter: &Filter, listing: &Listing<Status>) -> String {
    let fields = html! { (field("owner", "User", &filter.owner)) (states(filter, &Filter::CAMPAIGN_STATES)) };
    list(
        reader,
        ("campaigns", "Campaigns"),
        (filter, fields),
        listing,
        campaigns(&listing.items, date),
    )
}

/// How the farm has fared on these days.
pub fn trends(reader: &str, filter: &Filter, days: &[Day]) -> String {
    let sum = |of: fn(&Day) -> u64| days.iter().map(of).sum::<u64>();
    let chart = |[all, part]: [&str; 2], side_by_side, values: fn(&Day) -> [f64; 2]| {
        let bar = |day: &Day| {
            let [one, other] = values(day);
            let more = if part.is_empty() { String::new() } else { format!(", {other} {part}") };
            Bar {
                values: [one, other],
                title: format!("{}: {one:.0} {all}{more}", date(day.start)),
            }
        };
        let back = |bars: usize| (bars > 0).then(|| date(days[days.len() - bars].start));
        bars(all, &Vec::from_iter(days.iter().rev().map(bar)), side_by_side, |it| {
            back(it).unwrap_or("today".into())
        })
    };
    let keys = |one, other| html! { "a day" span.key.busy { (one) } span.key.bad { (other) } };
    let lengths = html! { label { "Days" select name="days" {
        @for it in TREND_DAYS { option selected[usize::from(it) == days.len()] { (it) } }
    } } };
    let breadcrumbs = [("Trends".into(), "/trends".into())];
    Frame { reader: Some(reader), breadcrumbs: &breadcrumbs, live: false }.around(html! {
        (form(filter, lengths))
        div.tiles {
            @let within = format!("in {}", counted(days.len() as u64, "day"));
            (tile("Findings opened", Tone::Plain, grouped(sum(|it| it.opened)), "once for each branch"))
            (tile("Findings closed", Tone::Plain, grouped(sum(|it| it.closed)), &within))
            (tile("Campaigns", Tone::Plain, grouped(sum(|it| it.campaigns)), format!("{} failed", grouped(sum(|it| it.failed)))))
            (tile("Core-hours", Tone::Plain, grouped(sum(|it| it.cpu_seconds) / 3600), &within))
        }
        (card("opened", "Findings", keys("closed", "opened"), chart(["closed", "opened"], true, |it| [it.closed as f64, it.opened as f64])))
        (card("hunts", "Campaigns", keys("all", "failed"), chart(["campaigns", "failed"], false, |it| [it.campaigns as f64, it.failed as f64])))
        (card("cpu", "Core-hours", "by the day on which a campaign began", chart(["core-hours", ""], false, |it| [it.cpu_seconds as f64 / 3600.0, 0.0])))
    })
}

/// Whether a finding is open, muted or gone.
pub(super) fn standing(finding: &TrackedFinding) -> Markup {
    match finding.muted_until.filter(|_| finding.fix.is_none()) {
        Some(_) => badge(Tone::Quiet, "muted"),
        None => label(finding.labelled().label),
    }
}

fn list<T>(
    reader: &str,
    (name, title): (&str, &str),
    (filter, fields): (&Filter, Markup),
    listing: &Listing<T>,
    table: Markup,
) -> String {
    let older = listing.next.clone().map(|from| Filter { from, ..filter.clone() }.to_query());
    let note = html! {
        (listing.items.len()) " shown, the latest first"
        @if let Some(query) = older { " · " a #older href={ "/" (name) "?" (query) } { "older" } }
    };
    let content = if listing.items.is_empty() { empty("None fits this filter.") } else { table };
    let breadcrumbs = [(title.into(), format!("/{name}"))];
    Frame { reader: Some(reader), breadcrumbs: &breadcrumbs, live: false }
        .around(html! { (form(filter, fields)) (card(name, title, note, content)) })
}

fn form(filter: &Filter, more: Markup) -> Markup {
    html! { form #filter .card {
        (field("system", "System", &filter.system))
        (field("branch", "Branch", &filter.branch))
        (more)
        button { "Filter" }
    } }
}

fn field(name: &str, title: &str, value: &str) -> Markup {
    html! { label { (title) input name=(name) value=(value) placeholder="any"; } }
}

fn states(filter: &Filter, all: &[&str]) -> Markup {
    html! { label { "State" select name="state" {
        option value="" { "any" }
        @for &state in all { option selected[filter.state == state] { (state) } }
    } } }
}
