//! A campaign's report. The findings come last, where the eye falls when a hunt ends.

use super::Table;
use super::coverage::{coverage_text, never_json};
use super::finding::{finding_json, finding_text, headline, label};
use super::words::{abridged, counted, grouped, percent, time, width};
use crate::{Answer, Context};
use anyhow::Result;
use console::style;
use reprise_campaign::{Campaign, CampaignId, Goal, Label, Report, State, Totals};
use serde_json::{Value, json};
use std::time::Duration;

/// How much of a report to show.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Detail {
    /// Show how often every fault kind, buggify site and probe fired, and the stats that are zero
    #[arg(long)]
    full: bool,
}

/// Where a campaign stands.
pub fn status(state: &State, campaign: &Campaign) -> String {
    match state.origin(campaign.id) {
        Some(origin) => origin.status,
        None if campaign.finished => "finished".into(),
        None if state.is_running(campaign.id) => "running".into(),
        None => "stopped".into(),
    }
}

/// What a campaign is called: by its farm's name for it, if it ran on one.
pub fn campaign_name(state: &State, campaign: CampaignId) -> String {
    let origin = state.origin(campaign).filter(|origin| !origin.displaced);
    origin.map_or_else(|| campaign.to_string(), |origin| origin.name)
}

/// The name of a campaign's profile.
pub fn profile_name(goal: &Goal) -> &str {
    goal.profile.as_ref().map_or("reference", |profile| &profile.name)
}

/// The report, both ways.
pub fn summary(cx: &Context, state: &State, report: &Report, detail: Detail) -> Result<Answer> {
    let status = status(state, &report.campaign);
    let mut text = cost(state, report) + &work(report, detail);
    if report.totals.seeds_measured > 0 {
        text += &coverage_text(&report.coverage, detail.full);
    }
    text += &earlier(cx, report);
    for sighting in &report.findings {
        text += "\n";
        text += &finding_text(cx, state, sighting, report.totals.seeds_checked)?;
    }
    text += &verdict(cx, state, report, &status);
    Ok(Answer {
        found: report.totals.seeds_failed > 0,
        text,
        json: to_json(state, report, &status),
    })
}

/// What one checked seed costs, shrinking aside.
fn cpu_per_seed(totals: &Totals) -> Duration {
    totals.cpu.saturating_sub(totals.shrink_cpu).div_f64(totals.seeds_checked.max(1) as f64)
}

fn cost(state: &State, Report { campaign, totals, .. }: &Report) -> String {
    let mut text = format!(
        "{}  {}, build {}, profile {}\n",
        style(campaign_name(state, campaign.id)).bold(),
        campaign.catalog.system,
        campaign.build_id.short(),
        profile_name(&campaign.goal)
    );
    let mut line = |name: &str, value: String| {
        text += &format!("  {:13}{value}\n", style(name).dim());
    };
    let (checked, failed) = (grouped(totals.seeds_checked), grouped(totals.seeds_failed));
    let (elapsed, first) = (time(totals.elapsed), campaign.goal.seeds.numbers().start);
    line("seeds", format!("{checked} checked in {elapsed}, from {first} on; {failed} failed"));
    if campaign.goal.guided {
        let runs = counted(totals.guided_runs(), "short run");
        line("guided", format!("{runs}; each seed is an expedition, and counts once it has ended"));
    }
    let shrinking = match totals.shrink_cpu {
        Duration::ZERO => String::new(),
        cpu => format!(", of which {} shrinking", time(cpu)),
    };
    if let Some((slowest, seed)) = totals.slowest_run {
        let (each, all) = (time(cpu_per_seed(totals)), time(totals.cpu));
        line("CPU", format!("{each} a checked seed; {all} in all{shrinking}"));
        line("slowest run", format!("{}, seed {seed}", time(slowest)));
        let peak = indicatif::HumanBytes(totals.peak_memory);
        let since = totals.peak_memory_seed.map_or(String::new(), |seed| format!(", seed {seed}"));
        line("peak memory", format!("{peak} in one process{since}"));
    }
    text
}

fn work(report: &Report, detail: Detail) -> String {
    if report.stats.is_empty() {
        return String::new();
    }
    let mut table = Table::new(["", ">median", ">total", ">seeds"]);
    for (name, stat) in report.stats.iter().filter(|(_, stat)| detail.full || stat.total > 0) {
        table.row([name.clone(), grouped(stat.median), abridged(stat.total), percent(stat.share)]);
    }
    format!("\n{}\n{}", style("Work done").bold(), table.folded(width()))
}

fn earlier(cx: &Context, report: &Report) -> String {
    if report.earlier.is_empty() {
        return String::new();
    }
    let mut text =
        format!("\n{}\n", style("Found on other builds, and hit by no seed here").bold());
    for (standing, sighting) in &report.earlier {
        let (id, what) = (&sighting.finding.id, headline(&sighting.finding.failure));
        let plan = if *standing == Label::Gone { "passes" } else { "still fails" };
        text += &format!("  {id}  {}  {what}; its plan {plan}\n", label(*standing));
    }
    let verify = style(cx.command("verify FINDING")).cyan();
    text + &format!("  One run proves little; {verify} tries many variations.\n")
}

fn verdict(cx: &Context, state: &State, report: &Report, status: &str) -> String {
    let Report { campaign, totals, findings, .. } = report;
    let checked = match campaign.goal.guided {
        true => {
            let runs = counted(totals.guided_runs(), "short run");
            format!("{} ({runs})", counted(totals.seeds_checked, "guided seed"))
        }
        false => counted(totals.seeds_checked, "checked seed"),
    };
    let lingers = report.earlier.iter().any(|(label, _)| *label == Label::Known);
    let verdict = if totals.seeds_failed == 0 && lingers {
        style(format!("No failure in {checked}, but a known plan still fails.")).yellow()
    } else if totals.seeds_failed == 0 {
        let verdict = style(format!("No failure in {checked}."));
        if status == "finished" { verdict.green() } else { verdict }
    } else {
        let (found, failed) =
            (counted(findings.len() as u64, "finding"), grouped(totals.seeds_failed));
        style(format!("{found} from {failed} of {checked}.")).red()
    };
    let rest = match (status, state.origin(campaign.id)) {
        ("running", Some(origin)) => {
            let follow =
                cx.command(format_args!("hunt --resume {} --farm {}", origin.name, origin.url));
            format!(" The hunt was still running; to follow it:\n  {}", style(follow).cyan())
        }
        ("running", None) => " The hunt is still running.".into(),
        ("stopped", Some(_)) => " The hunt was stopped early.".into(),
        ("stopped", None) => {
            let resume = cx.command(format_args!("hunt --resume {}", campaign.id));
            format!(" The hunt was stopped early; to go on:\n  {}", style(resume).cyan())
        }
        _ => String::new(),
    };
    format!("\n{}{rest}\n", verdict.bold())
}

fn to_json(state: &State, report: &Report, status: &str) -> Value {
    let Report { campaign, totals, findings, earlier, stats, coverage } = report;
    let (slowest, slowest_seed) = totals.slowest_run.unzip();
    let findings = findings.iter().map(|seen| finding_json(state, seen, seen.finding.label));
    let earlier = earlier.iter().map(|(label, seen)| finding_json(state, seen, *label));
    json!({
        "campaign": campaign_name(state, campaign.id),
        "status": status,
        "build_id": campaign.build_id,
        "profile": profile_name(&campaign.goal),
        "guided": campaign.goal.guided,
        "guided_runs": totals.guided_runs(),
        "first_seed": campaign.goal.seeds.numbers().start.to_string(),
        "seeds_checked": totals.seeds_checked,
        "seeds_failed": totals.seeds_failed,
        "elapsed_seconds": totals.elapsed.as_secs_f64(),
        "cpu_seconds": totals.cpu.as_secs_f64(),
        "shrink_cpu_seconds": totals.shrink_cpu.as_secs_f64(),
        "cpu_ms_per_seed": cpu_per_seed(totals).as_secs_f64() * 1e3,
        "slowest_run_ms": slowest.unwrap_or_default().as_secs_f64() * 1e3,
        "slowest_seed": slowest_seed,
        "peak_memory_bytes": totals.peak_memory,
        "peak_memory_seed": totals.peak_memory_seed,
        "findings": findings.collect::<Vec<_>>(),
        "earlier_findings": earlier.collect::<Vec<_>>(),
        "stats": stats,
        "coverage": coverage,
        "never_fired": never_json(coverage),
    })
}
