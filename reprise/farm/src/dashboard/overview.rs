//! The front page: the whole farm.

use crate::api::{Filter, Overview};
use crate::dashboard::chart::{chart, rates};
use crate::dashboard::frame::Frame;
use crate::dashboard::parts::{
    self, Tone, badge, campaign_address, card, commit_address, empty, findings, meter, tile,
};
use crate::dashboard::words::{ago, rate};
use maud::{Markup, html};
use reprise_campaign::Label;
use reprise_campaign::numbers::{abridged, counted, grouped};
use std::cmp::Reverse;
use std::collections::BTreeMap;

const FINISHED_SHOWN: usize = 15;
const GONE_SHOWN: usize = 5;

/// The whole farm, for the reader of this name.
pub fn overview(reader: &str, farm: &Overview) -> String {
    let keys = html! { "seeds and short runs a second" span.key.busy { "checked" } span.key.bad { "failed" } };
    let mut summaries = farm.findings.clone();
    summaries.sort_by_key(|it| (it.label == Label::Gone, it.label == Label::Known));
    summaries.truncate(summaries.partition_point(|it| it.label != Label::Gone) + GONE_SHOWN);
    Frame { reader: Some(reader), breadcrumbs: &[], live: true }.around(html! {
        @if farm.canary.is_some_and(|canary| !canary.healthy) {
            p.notice.bad role="alert" {
                "The canary, a campaign that must fail, has not produced its finding in time. "
                "Until it does, do not take a clean campaign on trust."
            }
        }
        (tiles(farm))
        div.columns { (card("throughput", "Throughput", keys, chart(farm))) (shares(farm)) }
        (branches(farm))
        (findings(&summaries))
        (campaigns(farm))
        (workers(farm))
    })
}

fn tiles(farm: &Overview) -> Markup {
    let speed = rates(farm, 0, 60).checked;
    let daily = format!("{} a day, at this rate", abridged((speed * 86_400.0) as u64));
    let alive = farm.workers.iter().filter(|worker| worker.alive);
    let (heard, cores) = (alive.clone().count(), alive.map(|it| u64::from(it.cores)).sum());
    let cores_note = format!("{} · {} silent", counted(cores, "core"), farm.workers.len() - heard);
    let running = farm.campaigns.iter().filter(|status| !status.finished).count();
    let checked = format!("{} seeds checked in all", abridged(farm.seeds_checked));
    let new = farm.findings.iter().filter(|finding| finding.label == Label::New).count();
    let failed = format!("{} failed in all", counted(farm.seeds_failed, "seed"));
    let unmanned = heard == 0 && running > 0;
    html! {
        div.tiles {
            (tile("Runs a second", Tone::Plain, rate(speed), daily))
            (tile("Workers", if unmanned { Tone::Bad } else { Tone::Plain }, grouped(heard as u64), cores_note))
            (tile("Campaigns under way", Tone::Plain, running, checked))
            (tile("New findings", if new > 0 { Tone::Bad } else { Tone::Plain }, new, failed))
            @match farm.canary {
                None => (tile("Canary", Tone::Quiet, "Not yet", "it plants a failure to be found")),
                Some(canary) => {
                    @let when = format!("failure planted {}", ago(farm.now, canary.at));
                    @if canary.healthy { (tile("Canary", Tone::Good, "Caught", when)) }
                    @else { (tile("Canary", Tone::Bad, "Missed", when)) }
                }
            }
        }
    }
}

fn shares(farm: &Overview) -> Markup {
    let mut users = BTreeMap::<&str, (u64, usize)>::new();
    for status in farm.campaigns.iter().filter(|status| !status.finished) {
        let (campaigns, leases) = users.entry(&status.owner).or_default();
        *campaigns += 1;
        *leases += status.leases;
    }
    let mut users = Vec::from_iter(users);
    users.sort_by_key(|&(_, (_, leases))| Reverse(leases));
    let all: usize = users.iter().map(|(_, (_, leases))| leases).sum();
    let table = html! {
        div.scroll { table {
            tr { th { "User" } th.number { "Campaigns" } th { "Share" } }
            @for &(user, (campaigns, leases)) in &users { tr {
                td.name { (user) }
                td.number { (campaigns) }
                td.wide { (meter(Tone::Busy, leases as f64 / all.max(1) as f64)) }
            } }
        } }
    };
    let content = if users.is_empty() { empty("Nobody is using the farm.") } else { table };
    card("shares", "Shares", format!("of {} out now", counted(all as u64, "lease")), content)
}

fn branches(farm: &Overview) -> Markup {
    let table = html! { table {
        tr { th { "Branch" } th { "System" } th { "Followed by" } th { "Latest build" } th { "Standing hunt" } th.number { "Runs on that build" } th.number { "Open findings" } }
        @for it in &farm.branches { tr {
            @let (system, branch) = (it.system.clone(), it.branch.clone());
            @let open = Filter { system, branch, state: "open".into(), ..Filter::default() };
            td.wide { (it.branch) }
            td.name { (it.system) }
            td.name { (it.owner) }
            td { @if let Some(head) = &it.head { a.commit href=(commit_address(&head.id)) { code { (head) } } } }
            td { @if let Some(id) = it.campaign { a href=(campaign_address(id)) { (id) } } }
            td.number { (grouped(it.runs)) }
            td.number {
                @match it.findings_if_tested() {
                    Some(count) => a href={ "/findings?" (open.to_query()) } { (grouped(count)) },
                    None => (badge(Tone::Warn, "not tested yet")),
                }
            }
        } }
    } };
    html! { @if !farm.branches.is_empty() { (card("branches", "Branches", "hunted on idle cores", table)) } }
}

fn campaigns(farm: &Overview) -> Markup {
    let mut campaigns: Vec<_> = farm.campaigns.iter().collect();
    campaigns.sort_by_key(|status| status.finished);
    campaigns.truncate(campaigns.partition_point(|status| !status.finished) + FINISHED_SHOWN);
    let table = parts::campaigns(campaigns.iter().copied(), |time| ago(farm.now, time));
    let none = || empty("There are none yet. Submit one with `reprise hunt --farm URL`.");
    let content = if campaigns.is_empty() { none() } else { table };
    card(
        "campaigns",
        "Campaigns",
        html! { "all that are under way, then the latest · " a href="/campaigns" { "all" } },
        content,
    )
}

const WORKERS_SHOWN: usize = 40;

/// There may be thousands of workers, so the list is cut short. Live ones with an error come first.
fn workers(farm: &Overview) -> Markup {
    let mut workers: Vec<_> = farm.workers.iter().collect();
    workers.sort_by_key(|worker| (!worker.alive, worker.trouble.is_none()));
    let table = html! {
        table {
            tr {
                th { "Worker" } th {} th { "Machine" } th.number { "Cores" } th.number { "Leases" }
                th.number { "Seeds checked" } th.number { "Heard from" }
            }
            @for worker in workers.iter().take(WORKERS_SHOWN) { tr {
                td.wide {
                    (worker.name)
                    @if let Some(trouble) = &worker.trouble { small title=(trouble) { (trouble) } }
                }
                td {
                    @if !worker.alive { (badge(Tone::Warn, "silent")) }
                    @else if worker.leases > 0 { (badge(Tone::Busy, "working")) }
                    @else { (badge(Tone::Quiet, "idle")) }
                }
                td.name.soft { (worker.machine) }
                td.number { (worker.cores) }
                td.number { (worker.leases) }
                td.number { (grouped(worker.seeds_checked)) }
                td.number.soft { (ago(farm.now, worker.seen)) }
            } }
        }
    };
    let note = html! {
        @if workers.len() > WORKERS_SHOWN { (WORKERS_SHOWN) " of " (grouped(workers.len() as u64)) " shown · " }
        (counted(farm.leases_expired, "lease")) " taken back from silent workers"
    };
    let none =
        || empty("No worker has called in the last hour. Start one with `reprise farm work`.");
    card("workers", "Workers", note, if workers.is_empty() { none() } else { table })
}
