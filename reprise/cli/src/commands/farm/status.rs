//! `reprise farm status`

use crate::farm::FarmChoice;
use crate::show::{self, Table, ago, counted, grouped};
use crate::{Answer, Exit};
use console::style;
use reprise_farm::api::{Client, Interval, Overview, WorkerView};
use serde_json::json;

/// A farm may have a thousand. Those in trouble come first.
const WORKERS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(args: Args) -> anyhow::Result<Answer> {
    let farm = args.farm.require()?;
    let mut overview = farm.ask(Client::overview)?;
    overview.campaigns.retain(|campaign| !campaign.finished);
    overview.workers.retain(|worker| worker.alive);
    let cores: u64 = overview.workers.iter().map(|worker| u64::from(worker.cores)).sum();
    let rate = a_second(&overview, |interval| interval.seeds_checked);
    let short_rate = a_second(&overview, |interval| interval.short_runs);
    let waiting = grouped(overview.work_waiting.as_secs());
    let canary = match overview.canary {
        None => "none has been judged yet".into(),
        Some(canary) if canary.healthy => format!("its failure got through, {}", ago(canary.at)),
        Some(canary) => {
            style(format!("its failure did NOT get through, {}", ago(canary.at))).red().to_string()
        }
    };
    let (checked, failed) = (grouped(overview.seeds_checked), grouped(overview.seeds_failed));

    let mut text = format!("{}\n", style(&farm.url).bold());
    for (name, value) in [
        ("workers", format!("{}, with {}", overview.workers.len(), counted(cores, "core"))),
        (
            "seeds",
            format!("{rate:.1} a second in the last minute; {checked} in all, {failed} failed"),
        ),
        ("short runs", format!("{short_rate:.1} a second in the last minute")),
        ("waiting", format!("{waiting} core-seconds of work, besides background hunts")),
        ("canary", canary),
    ] {
        text += &format!("  {:13}{value}\n", style(name).dim());
    }
    for it in &overview.branches {
        let head = it.head.as_ref().map_or(String::new(), |head| format!(" at {head}"));
        let standing = match it.findings_if_tested() {
            Some(open) => {
                let runs = counted(it.runs, "run");
                format!("with {} after {runs} there", counted(open, "open finding"))
            }
            None => "not tested yet".into(),
        };
        text += &format!(
            "  {:13}{}{head} of {}, {standing}\n",
            style("following").dim(),
            it.branch,
            it.system
        );
    }
    let running = show::farm::campaigns(&overview.campaigns);
    if !overview.campaigns.is_empty() {
        text += &format!("\n{}\n{}", style("Running").bold(), running.text);
    }
    text += &workers(&overview.workers);
    let json = json!({
        "workers": overview.workers,
        "cores": cores,
        "seeds_per_second": rate,
        "short_runs_per_second": short_rate,
        "work_waiting_seconds": overview.work_waiting.as_secs_f64(),
        "seeds_checked": overview.seeds_checked,
        "seeds_failed": overview.seeds_failed,
        "leases_expired": overview.leases_expired,
        "jobs_waiting": overview.jobs_waiting,
        "branches": overview.branches,
        "announcements_waiting": overview.announcements_waiting,
        "canary": overview.canary,
        "campaigns": running.json["campaigns"],
    });
    Ok(Answer { exit: Exit::Clean, text, json })
}

/// Over the last minute of whole intervals.
fn a_second(overview: &Overview, count: fn(&Interval) -> u64) -> f64 {
    let until = overview.now - overview.now % Interval::SECONDS;
    let recent = overview.throughput.iter().filter(|it| (until - 60..until).contains(&it.start));
    recent.map(count).sum::<u64>() as f64 / 60.0
}

fn workers(workers: &[WorkerView]) -> String {
    if workers.is_empty() {
        return String::new();
    }
    let mut workers: Vec<_> = workers.iter().collect();
    workers.sort_by_key(|worker| worker.trouble.is_none());
    let mut table = Table::new(["worker", ">cores", ">leases", ">checked", "latest trouble"]);
    for worker in workers.iter().take(WORKERS_SHOWN) {
        let trouble = worker.trouble.as_deref().and_then(|text| text.lines().next());
        table.row([
            worker.name.clone(),
            worker.cores.to_string(),
            worker.leases.to_string(),
            grouped(worker.seeds_checked),
            trouble.unwrap_or_default().chars().take(80).collect(),
        ]);
    }
    let more = match workers.len().saturating_sub(WORKERS_SHOWN) {
        0 => String::new(),
        more => format!("  and {} more\n", grouped(more as u64)),
    };
    format!("\n{}\n{table}{more}", style("Workers").bold())
}
