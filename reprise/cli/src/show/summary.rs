//! A campaign's report. The findings come last, where the eye falls when a hunt ends.

use super::Table;
use super::coverage::{coverage_text, never_json, never_text};
use super::finding::{earlier_text, finding_json, finding_text, recheck_json, unlisted};
use super::junit::junit;
use super::words::{abridged, counted, grouped, percent, time, width};
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result};
use console::style;
use reprise_campaign::{
    Campaign, CampaignId, CampaignStatus, Goal, GuidedTotals, IgnoredFinding, Label, Mode, Report,
    State, Totals,
};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::Duration;

/// How much of a report to show.
#[derive(Clone, Debug, clap::Args)]
pub struct Detail {
    /// Also show costs, the work done, and how often each fault kind, buggify site and probe fired
    #[arg(long)]
    full: bool,
    /// Also write the report to this file as JUnit XML, for a CI system to show
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
}

/// Where a campaign stands.
pub fn status(state: &State, campaign: &Campaign) -> CampaignStatus {
    match state.origin(campaign.id) {
        Some(origin) => origin.status,
        None if campaign.finished => CampaignStatus::Finished,
        None if state.is_running(campaign.id) => CampaignStatus::Running,
        None => CampaignStatus::Stopped,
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
pub fn summary(cx: &Context, state: &State, report: &Report, detail: &Detail) -> Result<Answer> {
    let status = status(state, &report.campaign);
    if let Some(path) = &detail.junit {
        let name = campaign_name(state, report.campaign.id);
        std::fs::write(path, junit(cx, &name, report, status == CampaignStatus::Finished))
            .with_context(|| {
                format!("--junit: {name} is on record, but {} cannot be written", path.display())
            })?;
    }
    let mut text = overview(state, report);
    if detail.full {
        text += &(costs(&report.totals) + &work(report) + &coverage_text(&report.coverage));
    }
    text += &earlier_text(cx, report);
    for stored in &report.findings {
        text += "\n";
        text += &finding_text(
            cx,
            state,
            stored,
            (report.totals.guided.failed == 0).then_some(report.totals.seeds_checked),
        )?;
    }
    text += &verdict(cx, state, report, status);
    let failures = report.findings.iter().map(|it| &it.finding.failure);
    let exit = if has_found(report) { Exit::for_failures(failures) } else { Exit::Clean };
    Ok(Answer { exit, text, json: to_json(state, report, status) })
}

/// What one checked reference seed costs.
fn cpu_per_seed(totals: &Totals) -> Duration {
    let others = totals.shrink_cpu + totals.guided.cpu;
    totals.cpu.saturating_sub(others).checked_div(totals.seeds_checked as u32).unwrap_or_default()
}

fn line(name: &str, value: &str) -> String {
    format!("  {:13}{value}\n", style(name).dim())
}

/// What ran, and what it never reached.
fn overview(state: &State, Report { campaign, totals, coverage, .. }: &Report) -> String {
    let mut text = format!(
        "{}  {}, build {}, profile {}\n",
        style(campaign_name(state, campaign.id)).bold(),
        campaign.catalog.system,
        campaign.build_id.short(),
        profile_name(&campaign.goal)
    );
    let guided = &totals.guided;
    if campaign.goal.mode != Mode::Guided {
        let (checked, first) = (grouped(totals.seeds_checked), campaign.goal.seeds.numbers().start);
        let failed = grouped(totals.seeds_failed.saturating_sub(guided.failed));
        text += &line("seeds", &format!("{checked} checked, from {first} on; {failed} failed"));
    }
    if campaign.goal.mode != Mode::Blind {
        let failed = grouped(guided.failed + guided.failures_unrecorded);
        text += &line("short runs", &format!("{} made; {failed} failed", grouped(guided.runs)));
        text += &line("corpus", &corpus_changes(guided));
    }
    if let Some(first) = &totals.planner_crash {
        let times = counted(guided.planner_crashes, "time");
        let warning = format!("the guided search crashed {times} while making a plan. The first:");
        text += &(line("warning", &style(warning).yellow().to_string()) + &line("", first));
    }
    for IgnoredFinding { id, failure_type } in &campaign.goal.ignore {
        text += &line("ignoring", &format!("{id}, {failure_type}"));
    }
    let shrinking = match totals.shrink_cpu {
        Duration::ZERO => String::new(),
        cpu => format!(", of which {} shrinking", time(cpu)),
    };
    let (elapsed, cpu) = (time(totals.elapsed), time(totals.cpu));
    text += &line("time", &format!("{elapsed}; {cpu} of CPU{shrinking}"));
    if totals.seeds_measured + guided.runs > 0 {
        for (index, never) in never_text(coverage).iter().enumerate() {
            text += &line(if index == 0 { "not reached" } else { "" }, never);
        }
    }
    text
}

fn corpus_changes(guided: &GuidedTotals) -> String {
    let mut text = format!("{} added", counted(guided.plans_added, "plan"));
    if guided.plans_compared > 0 {
        let (replayed, changed) = (grouped(guided.plans_compared), grouped(guided.plans_diverged));
        text += &format!("; {replayed} from other builds replayed, {changed} with a changed run");
    }
    for (count, fate) in [(guided.plans_repaired, "repaired"), (guided.plans_dropped, "dropped")] {
        if count > 0 {
            text += &format!("; {} {fate}", grouped(count));
        }
    }
    text
}

fn costs(totals: &Totals) -> String {
    let Some((slowest, seed)) = totals.slowest_run else { return String::new() };
    let peak = indicatif::HumanBytes(totals.peak_memory);
    let since = totals.peak_memory_seed.map_or(String::new(), |seed| format!(", seed {seed}"));
    line("CPU", &format!("{} a checked seed", time(cpu_per_seed(totals))))
        + &line("slowest run", &format!("{}, seed {seed}", time(slowest)))
        + &line("peak memory", &format!("{peak} in one process{since}"))
}

fn work(report: &Report) -> String {
    if report.stats.is_empty() {
        return String::new();
    }
    let mut table = Table::new(["", ">median", ">total", ">seeds"]);
    for (name, stat) in &report.stats {
        table.row([name.clone(), grouped(stat.median), abridged(stat.total), percent(stat.share)]);
    }
    format!("\n{}\n{}", style("Work done by reference seeds").bold(), table.folded(width()))
}

/// The failures of the findings that the campaign was told to ignore.
fn seeds_ignored(report: &Report) -> u64 {
    report.findings.iter().filter(|it| it.finding.ignored).map(|it| it.finding.seeds).sum()
}

/// Whether anything failed that is not ignored. A running farm's findings may lag behind its seeds.
fn has_found(report: &Report) -> bool {
    report.totals.seeds_failed > seeds_ignored(report)
        || report.findings.iter().any(|it| !it.finding.ignored)
}

fn verdict(cx: &Context, state: &State, report: &Report, status: CampaignStatus) -> String {
    let Report { campaign, totals, findings, .. } = report;
    let seeds = counted(totals.seeds_checked, "checked seed");
    let runs = counted(totals.guided.runs, "short run");
    let checked = match campaign.goal.mode {
        Mode::Blind => seeds,
        Mode::Guided => runs,
        Mode::Mixed => format!("{seeds} and {runs}"),
    };
    let is_clean = totals.seeds_failed == 0 && findings.is_empty();
    let known_plan_fails = unlisted(report).any(|(label, _)| label == Label::Known);
    let ignored = match seeds_ignored(report) + totals.guided.failures_ignored {
        0 => String::new(),
        count => format!(" {} ignored.", counted(count, "failure")),
    };
    let verdict = if is_clean && known_plan_fails {
        style(format!("No failure in {checked}, but a known plan still fails.{ignored}")).yellow()
    } else if is_clean && !ignored.is_empty() {
        style(format!("No new failure in {checked}.{ignored}")).yellow()
    } else if is_clean {
        let verdict = style(format!("No failure in {checked}."));
        if status == CampaignStatus::Finished { verdict.green() } else { verdict }
    } else {
        let failed = match campaign.goal.mode {
            Mode::Mixed => format!("{} in", counted(totals.seeds_failed, "failure")),
            Mode::Blind | Mode::Guided => format!("{} of", grouped(totals.seeds_failed)),
        };
        let found = counted(findings.len() as u64, "finding");
        let verdict = style(format!("{found} from {failed} {checked}.{ignored}"));
        if has_found(report) { verdict.red() } else { verdict.yellow() }
    };
    let rest = match (status, state.origin(campaign.id)) {
        (CampaignStatus::Running, Some(origin)) => {
            let follow =
                cx.command(format_args!("hunt --resume {} --farm {}", origin.name, origin.url));
            format!(" The hunt was still running; to follow it:\n  {}", style(follow).cyan())
        }
        (CampaignStatus::Running, None) => " The hunt is still running.".into(),
        (CampaignStatus::Stopped, Some(_)) => " The hunt was stopped early.".into(),
        (CampaignStatus::Stopped, None) => {
            let resume = cx.command(format_args!("hunt --resume {}", campaign.id));
            format!(" The hunt was stopped early; to go on:\n  {}", style(resume).cyan())
        }
        (CampaignStatus::Finished, None) if totals.seeds_failed == 0 => {
            let longer = cx.command(format_args!("hunt --budget {}", next_budget(totals.cpu)));
            let report = cx.command(format_args!("report {} --full", campaign.id));
            let (longer, report) = (style(longer).cyan(), style(report).cyan());
            format!("\n  {longer}  # to search ten times as long\n  {report}  # for all the counts")
        }
        _ => String::new(),
    };
    format!("\n{}{rest}\n", verdict.bold())
}

/// Ten times the CPU time, in core-seconds, to one significant digit.
fn next_budget(cpu: Duration) -> u64 {
    let seconds = (cpu * 10).as_secs().max(10);
    let unit = 10u64.pow(seconds.ilog10());
    (seconds + unit / 2) / unit * unit
}

fn to_json(state: &State, report: &Report, status: CampaignStatus) -> Value {
    let Report { campaign, totals, findings, earlier, stats, coverage } = report;
    let (slowest, slowest_seed) = totals.slowest_run.unzip();
    let findings = findings.iter().map(|seen| finding_json(state, seen, seen.finding.label));
    let rechecks = earlier.iter().map(|(recheck, _)| recheck_json(report, recheck));
    let earlier = unlisted(report).map(|(label, seen)| finding_json(state, seen, label));
    json!({
        "campaign": campaign_name(state, campaign.id),
        "status": status,
        "build_id": campaign.build_id,
        "profile": profile_name(&campaign.goal),
        "mode": campaign.goal.mode,
        "guided": campaign.goal.mode == Mode::Guided,
        "guided_runs": totals.guided.runs,
        "guided_second_runs": totals.guided.second_runs,
        "guided_failed": totals.guided.failed,
        "guided_failures_unrecorded": totals.guided.failures_unrecorded,
        "guided_failures_ignored": totals.guided.failures_ignored,
        "guided_planner_crashes": totals.guided.planner_crashes,
        "guided_first_planner_crash": totals.planner_crash,
        "guided_cpu_seconds": totals.guided.cpu.as_secs_f64(),
        "corpus": {
            "added": totals.guided.plans_added,
            "compared": totals.guided.plans_compared,
            "diverged": totals.guided.plans_diverged,
            "repaired": totals.guided.plans_repaired,
            "dropped": totals.guided.plans_dropped,
        },
        "first_seed": campaign.goal.seeds.numbers().start.to_string(),
        "seeds_checked": totals.seeds_checked,
        "seeds_failed": totals.seeds_failed,
        "ignoring": campaign.goal.ignore.iter().map(|it| &it.id).collect::<Vec<_>>(),
        "seeds_ignored": seeds_ignored(report),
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
        "rechecks": rechecks.collect::<Vec<_>>(),
        "stats": stats,
        "coverage": coverage,
        "never_fired": never_json(coverage),
    })
}
