//! The workers. There may be thousands, so the list is cut, with living ones in trouble first.

use crate::api::Overview;
use crate::dashboard::parts::{Tone, badge, card, empty};
use crate::dashboard::words::ago;
use maud::{Markup, html};
use reprise_campaign::numbers::{counted, grouped};

const ROWS_MAX: usize = 40;

pub fn workers(farm: &Overview) -> Markup {
    let mut workers: Vec<_> = farm.workers.iter().collect();
    workers.sort_by_key(|worker| (!worker.alive, worker.trouble.is_none()));
    let table = html! {
        table {
            tr {
                th { "Worker" } th {} th { "Machine" } th.number { "Cores" } th.number { "Leases" }
                th.number { "Seeds checked" } th.number { "Heard from" }
            }
            @for worker in workers.iter().take(ROWS_MAX) { tr {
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
        @if workers.len() > ROWS_MAX { (ROWS_MAX) " of " (grouped(workers.len() as u64)) " shown · " }
        (counted(farm.leases_expired, "lease")) " taken back from silent workers"
    };
    let none =
        || empty("No worker has called in the last hour. Start one with `reprise farm work`.");
    card("workers", "Workers", note, if workers.is_empty() { none() } else { table })
}
