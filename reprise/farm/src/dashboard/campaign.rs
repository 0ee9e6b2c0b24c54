//! One campaign: what it found, and what it never exercised.

use crate::api::{Ending, FindingSummary, FindingView, Lines, Results};
use crate::dashboard::frame::Frame;
use crate::dashboard::parts::{
    Tone, badge, campaign_address, card, empty, finding_address, findings, label, meter, source,
    stage, tile,
};
use crate::dashboard::words::{runs, span};
use maud::{Markup, html};
use reprise_campaign::numbers::{abridged, counted, grouped, percent};
use reprise_campaign::{Coverage, HitCount, Totals};

/// One campaign's results so far, for the reader of this name.
pub fn campaign(reader: &str, results: &Results, lines: Option<&Lines>) -> String {
    let status = &results.status;
    let (tone, stage) = stage(status);
    let coverage = results.coverage();
    let in_brief = |it: &FindingView| {
        let summary = FindingSummary::of(&it.finding, it.label, it.campaign);
        let (more, _) = results.totals.also_showing(&it.finding.failure_type);
        FindingSummary {
            seeds: summary.seeds + if it.campaign == status.id { more } else { 0 },
            ..summary
        }
    };
    let breadcrumbs = [(status.id.to_string(), campaign_address(status.id))];
    Frame { reader: Some(reader), breadcrumbs: &breadcrumbs, live: !status.finished }.around(html! {
        div.lead {
            h1 { (status.name()) (badge(tone, stage)) }
            p.soft {
                (status.owner) " · " (status.system) ", build " code { (status.build_id.short()) }
                @if let Some(own) = &status.source { " of " (source(own)) }
                " · seeds " (status.goal.seeds) " · profile "
                (status.goal.profile.as_ref().map_or("reference", |profile| &profile.name))
            }
        }
        @if let Some(ending @ (Ending::Broken(_) | Ending::TooManyFailures)) = &status.ending {
            p.notice.bad { "This campaign " @if *ending == Ending::TooManyFailures { "was " } (ending) }
        }
        (tiles(results))
        (findings(&results.findings.iter().map(in_brief).collect::<Vec<_>>()))
        (also_ignored(results))
        (rechecks(results))
        @if let Some(lines) = lines { (super::lines::lines(lines)) }
        @if results.totals.seeds_measured + results.totals.guided.runs > 0 {
            (never_hit(&coverage, &results.totals))
            div.columns.even {
                (hits("probes", "Probes", &coverage.probes))
                (hits("faults", "Faults", &[coverage.faults, coverage.buggify_sites].concat()))
            }
        }
    })
}

fn tiles(Results { status, totals, .. }: &Results) -> Markup {
    let alarm = |count: u64| if count > 0 { Tone::Bad } else { Tone::Plain };
    let failing = match totals.guided.failed {
        0 => percent(status.seeds_failed as f64 / status.seeds_checked.max(1) as f64),
        short_runs => format!("with {}", counted(short_runs, "short run")),
    };
    let time = format!("after {}", span(status.elapsed.as_secs()));
    let leases = format!("{} out", counted(status.leases as u64, "lease"));
    let shrunk = format!("{} shrunk", status.findings_shrunk);
    let slowest =
        totals.slowest_run.map(|(time, _)| format!("slowest run {} ms", time.as_millis()));
    html! {
        div.tiles {
            (tile("Progress", Tone::Plain, percent(status.done), time))
            (tile("Seeds checked", Tone::Plain, grouped(status.seeds_checked), leases))
            (tile("Seeds failed", alarm(status.seeds_failed), grouped(status.seeds_failed), failing))
            (tile("Findings", alarm(status.findings as u64), status.findings, shrunk))
            (tile("CPU time", Tone::Plain, span(status.cpu.as_secs()), slowest.unwrap_or_default()))
        }
    }
}

/// A symptom that never came first in its runs is in no finding of this campaign.
fn also_ignored(Results { totals, .. }: &Results) -> Markup {
    let table = html! {
        table {
            tr { th { "Symptom" } th.number { "Seeds" } }
            @for (symptom, &seeds) in &totals.also_ignored { tr {
                td.wide { (symptom) }
                td.number { (grouped(seeds)) }
            } }
        }
    };
    let note = "in seeds that showed another first";
    html! { @if !totals.also_ignored.is_empty() { (card("ignored", "Also ignored", note, table)) } }
}

fn rechecks(Results { status, findings, rechecks, .. }: &Results) -> Markup {
    let listed = findings.iter().filter(|it| it.campaign == status.id).map(|it| &it.finding);
    let rechecks = Vec::from_iter(rechecks.iter().filter(|it| it.is_news()));
    let table = html! {
        table {
            tr { th { "Finding" } th {} th { "What became of its failures" } }
            @for it in &rechecks { tr {
                @if findings.iter().any(|view| view.finding.is_called(&it.id)) {
                    td { a href=(finding_address(status.id, &it.id)) { code { (it.id) } } }
                } @else {
                    td { code { (it.id) } }
                }
                td { (label(it.label())) }
                td.wide { (it.describe(listed.clone())) }
            } }
        }
    };
    let note = "run again on this build";
    html! { @if !rechecks.is_empty() { (card("rechecks", "Earlier findings", note, table)) } }
}

fn never_hit(coverage: &Coverage, totals: &Totals) -> Markup {
    let kinds = [
        ("probe", &coverage.probes),
        ("buggify", &coverage.buggify_sites),
        ("fault", &coverage.faults),
    ];
    let never: Vec<_> = (kinds.iter())
        .flat_map(|(kind, all)| all.iter().filter(|hits| !hits.is_hit()).map(move |it| (kind, it)))
        .collect();
    let list = html! {
        ul.chips.inside {
            @for (kind, it) in &never {
                li { (it.name) small { (kind) @if let Some(place) = &it.location { " · " (place) } } }
            }
        }
    };
    let none = || empty("Every probe, buggify site and kind of fault has been hit.");
    let note = format!("in {}", runs(totals.seeds_measured, totals.guided.runs));
    card("never", "Never hit", note, if never.is_empty() { none() } else { list })
}

fn hits(id: &str, title: &str, all: &[HitCount]) -> Markup {
    let mut hit: Vec<_> = all.iter().filter(|hits| hits.is_hit()).collect();
    hit.sort_by_key(|hits| (hits.seeds, hits.total));
    let table = html! {
        table {
            tr { th { "Name" } th.number { "Times" } th { "Share of seeds" } }
            @for it in &hit { tr {
                td.wide title=[&it.location] { (it.name) }
                td.number { (abridged(it.total)) }
                td { @if it.seeds > 0 { (meter(Tone::Busy, it.share)) } @else { span.soft { "only in short runs" } } }
            } }
        }
    };
    card(id, title, format!("{} of {} hit, the rarest first", hit.len(), all.len()), table)
}
